package io.bwbroker.cli.booking.schedule;

import com.ctc.wstx.api.WstxInputProperties;
import com.ctc.wstx.stax.WstxInputFactory;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/** An element of a workbook's XML. Names are local, since the strict and the transitional dialect differ in their namespaces. */
record XmlElement(String name, Map<String, String> attributes, List<XmlElement> children, String text) {
    static final XmlElement ABSENT = new XmlElement("", Map.of(), List.of(), "");

    /** With {@link #MAX_CHARACTER_COUNT}, bounds the heap that one part of a small, highly compressed file can take. */
    static final int MAX_COUNT = 4_000_000;

    private static final long MAX_CHARACTER_COUNT = 256L << 20;

    /** Excel allows 32,767 characters in a cell. */
    static final int MAX_TEXT_LENGTH = 1 << 20;

    static XmlElement parseDocument(InputStream input) throws XMLStreamException {
        XMLInputFactory factory = new WstxInputFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        factory.setProperty(WstxInputProperties.P_MAX_CHARACTERS, MAX_CHARACTER_COUNT);
        factory.setProperty(WstxInputProperties.P_MAX_ELEMENT_COUNT, MAX_COUNT);
        factory.setProperty(WstxInputProperties.P_MAX_TEXT_LENGTH, MAX_TEXT_LENGTH);
        return readContent(factory.createXMLStreamReader(input), "", Map.of())
                .children()
                .getFirst();
    }

    Stream<XmlElement> streamChildren(String childName) {
        return children.stream().filter(child -> child.name.equals(childName));
    }

    /** Returns {@link #ABSENT} if there is none. */
    XmlElement getChild(String childName) {
        for (XmlElement child : children) {
            if (child.name.equals(childName)) {
                return child;
            }
        }
        return ABSENT;
    }

    boolean hasChild(String childName) {
        return !getChild(childName).name.isEmpty();
    }

    String getAttribute(String attributeName) {
        return attributes.getOrDefault(attributeName, "");
    }

    int getNumber(String attributeName) {
        return Integer.parseInt(attributes.getOrDefault(attributeName, "0"));
    }

    boolean getFlag(String attributeName, boolean defaultValue) {
        String value = attributes.get(attributeName);
        return value == null ? defaultValue : value.equals("1") || value.equals("true");
    }

    private static XmlElement readContent(XMLStreamReader reader, String name, Map<String, String> attributes)
            throws XMLStreamException {
        List<XmlElement> children = new ArrayList<>();
        StringBuilder text = new StringBuilder();
        while (reader.hasNext() && reader.next() != XMLStreamReader.END_ELEMENT) {
            if (reader.isStartElement()) {
                Map<String, String> childAttributes = new HashMap<>();
                for (int index = 0; index < reader.getAttributeCount(); index++) {
                    childAttributes.put(reader.getAttributeLocalName(index), reader.getAttributeValue(index));
                }
                children.add(readContent(reader, reader.getLocalName(), Map.copyOf(childAttributes)));
            } else if (reader.isCharacters() || reader.getEventType() == XMLStreamReader.CDATA) {
                text.append(reader.getText());
            }
        }
        return new XmlElement(name, attributes, List.copyOf(children), text.toString());
    }
}
