<?xml version="1.0" encoding="UTF-8"?>
<!--
  The records and signals of a setup, in Simple Binary Encoding. Everything rare is protobuf: see ../protobuf.
  A layout never changes once it is released. A new layout gets a new message ID.
-->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" package="io.bwbroker.proto.flat" id="0" version="0" byteOrder="littleEndian">
  <types>
    <!-- No protobuf message starts with a zero byte, so schemaId distinguishes the two encodings. -->
    <composite name="messageHeader">
      <type name="schemaId" primitiveType="uint8"/>
      <type name="templateId" primitiveType="uint8"/>
      <type name="version" primitiveType="uint8"/>
      <type name="blockLength" primitiveType="uint8"/>
    </composite>
    <composite name="ShortBytes">
      <type name="length" primitiveType="uint16"/>
      <type name="varData" primitiveType="uint8" length="0"/>
    </composite>
    <composite name="LongBytes">
      <type name="length" primitiveType="uint32" maxValue="1073741824"/>
      <type name="varData" primitiveType="uint8" length="0"/>
    </composite>
    <set name="OwnLinks" encodingType="uint8">
      <choice name="ingress">0</choice>
      <choice name="egress">1</choice>
    </set>
  </types>

  <!-- As Offer, without a header. It is followed by its FlatTiers, and a list of offers is their concatenation.
       In the log only, bit 30 of tierCount adds an int32 length and an Offer with parts and parts_mac. -->
  <sbe:message name="FlatOffer" id="100">
    <field name="priceMicros" id="100" type="int64"/>
    <field name="usageMicros" id="101" type="int64"/>
    <field name="mac" id="102" type="int64"/>
    <field name="carriedMicros" id="103" type="int64"/>
    <field name="tierCount" id="104" type="int32"/>
  </sbe:message>
  <sbe:message name="FlatTier" id="101">
    <field name="minNoticeS" id="110" type="int64"/>
    <field name="refundPercent" id="111" type="int32"/>
  </sbe:message>

  <!-- Log records. Each decodes without any other data. -->
  <sbe:message name="HoldRecord" id="1">
    <field name="seq" id="1" type="int64"/>
    <field name="timeMs" id="2" type="int64"/>
    <field name="pathIndex" id="3" type="uint8" description="The position of this domain in the attempt."/>
    <field name="ownLinks" id="4" type="OwnLinks"/>
    <data name="attempt" id="5" type="ShortBytes"/>
    <data name="offers" id="6" type="ShortBytes" description="This domain's offer, without a MAC."/>
    <data name="extension" id="7" type="LongBytes" description="A Hold with only context, replacement and overlaps."/>
  </sbe:message>
  <!-- At the origin, an empty extension means that the open request becomes COMMITTING with the hold's path and the offers' prices.
       A byte after the extension stands for CommitRecord.parts_dropped. -->
  <sbe:message name="CommitRecord" id="2">
    <field name="holdSeq" id="10" type="int64"/>
    <field name="timeMs" id="2" type="int64"/>
    <data name="offers" id="6" type="ShortBytes" description="Those of the downstream domains."/>
    <data name="receipts" id="11" type="LongBytes" description="Each preceded by its length as an int32."/>
    <data name="extension" id="7" type="LongBytes" description="A LogRecord with only reservations."/>
  </sbe:message>
  <sbe:message name="RequestRecord" id="4">
    <data name="reservationKey" id="20" type="ShortBytes"/>
    <data name="reservation" id="21" type="LongBytes" description="An UNDECIDED Reservation that changes no other."/>
  </sbe:message>
  <sbe:message name="CompletionRecord" id="3">
    <data name="reservationKey" id="20" type="ShortBytes"/>
  </sbe:message>

  <!--
    Version 3 of a session's frames: a sequence of these messages. Each HoldSignal gets the next number of its direction of the
    session, from 0 on. The other three signals of a setup refer to that number, each at most once and in this order.
  -->
  <sbe:message name="HoldSignal" id="11">
    <data name="attempt" id="5" type="ShortBytes" description="At most 1024 bytes."/>
  </sbe:message>
  <sbe:message name="HeldSignal" id="12">
    <field name="number" id="30" type="int64"/>
    <data name="offers" id="6" type="ShortBytes" description="More than 2048 bytes end the number."/>
  </sbe:message>
  <sbe:message name="CommitSignal" id="13" description="It has the offers of the HeldSignal.">
    <field name="number" id="30" type="int64"/>
    <data name="receipts" id="31" type="ShortBytes"/>
  </sbe:message>
  <sbe:message name="CommittedSignal" id="14">
    <field name="number" id="30" type="int64"/>
  </sbe:message>
  <sbe:message name="FullSignal" id="15" description="Any signal may be sent in this form.">
    <data name="signal" id="32" type="LongBytes" description="A Signal."/>
  </sbe:message>
  <!-- A node sends at most 2048 HoldSignals beyond the last count, and refers only to the last 2048 that it has sent or received. -->
  <sbe:message name="ReceivedCount" id="16">
    <field name="holdCount" id="33" type="int64"/>
  </sbe:message>
</sbe:messageSchema>
