package io.bwbroker.cli.carrier;

import com.fasterxml.jackson.databind.JsonNode;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.text.CsvOutput;
import io.bwbroker.cli.support.text.Formats;
import io.bwbroker.cli.support.text.PeriodOptions;
import io.bwbroker.cli.support.text.PeriodOptions.Period;
import io.bwbroker.client.OperatorClient;
import io.bwbroker.client.OperatorClient.LedgerEntry;
import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
        name = "statement",
        description = "Prints as CSV what each neighbour and customer owes this carrier and is owed.")
final class CarrierStatementCommand implements Callable<Integer> {
    /** A customer and a neighbour can have the same ID. */
    private record Party(String kind, String id) {}

    @Mixin
    private Carrier carrier = new Carrier();

    @Mixin
    private PeriodOptions periodOptions = new PeriodOptions();

    @Spec
    private CommandSpec command = CommandSpec.create();

    private final Map<Party, Account> accounts =
            new TreeMap<>(Comparator.comparing(Party::kind).thenComparing(Party::id));
    private final Account total = new Account();

    @Override
    public Integer call() throws IOException {
        Period period = periodOptions.parsePeriod();
        String currency;
        try (OperatorClient operator = carrier.openOperator()) {
            String domain = operator.getEndpoint().id();
            JsonNode recovery = operator.call("GET", "/v1/domain/recovery", null);
            String state = recovery.path("state").asText();
            if (state.equals("recovering") || state.equals("awaiting_neighbour")) {
                throw new CommandException(
                        "domain " + domain + " is " + state
                                + ", so its ledger may lack entries; GET /v1/domain/recovery names the neighbours that it waits for");
            }
            if (recovery.path("neighbours")
                    .valueStream()
                    .anyMatch(neighbour -> !neighbour.path("state").asText().equals("recovered"))) {
                command.commandLine()
                        .getErr()
                        .println(
                                "warning: the ledger of domain " + domain
                                        + " may lack entries; GET /v1/domain/recovery names the neighbours that are not recovered");
            }
            currency = operator.getDirectory().currency();
            operator.forEachCharge(0, charge -> addEntry(domain, period, charge, false));
            operator.forEachCredit(0, credit -> addEntry(domain, period, credit, true));
            operator.forEachAdjustment(0, adjustment -> addEntry(domain, period, adjustment, true));
        }
        PrintWriter output = command.commandLine().getOut();
        CsvOutput.writeRow(output, (Object[])
                "party kind sales_micros refunds_given_micros purchases_micros refunds_received_micros balance_micros balance currency"
                        .split(" "));
        for (Map.Entry<Party, Account> account : accounts.entrySet()) {
            account.getValue().write(output, account.getKey(), currency);
        }
        total.write(output, new Party("", "TOTAL"), currency);
        output.flush();
        return 0;
    }

    /** The payer is billed for this domain's part and for all downstream parts, which this domain passes on. */
    private void addEntry(String domain, Period period, LedgerEntry entry, boolean credit) {
        BigInteger downstreamMicros = BigInteger.valueOf(entry.downstreamMicros());
        if (period.contains(entry.billingTime())) {
            Party payer =
                    new Party(entry.reservationId().startsWith(domain + "/") ? "customer" : "neighbour", entry.payer());
            addAmount(
                    payer,
                    credit ? Item.REFUNDS_GIVEN : Item.SALES,
                    downstreamMicros.add(BigInteger.valueOf(entry.amountMicros())));
        }
        if (entry.downstreamDomain() != null
                && period.contains(Objects.requireNonNullElse(entry.downstreamBillingTime(), entry.billingTime()))) {
            addAmount(
                    new Party("neighbour", entry.downstreamDomain()),
                    credit ? Item.REFUNDS_RECEIVED : Item.PURCHASES,
                    downstreamMicros);
        }
    }

    private void addAmount(Party party, Item item, BigInteger micros) {
        accounts.computeIfAbsent(party, _ -> new Account()).microsByItem.merge(item, micros, BigInteger::add);
        total.microsByItem.merge(item, micros, BigInteger::add);
    }

    private enum Item {
        SALES,
        REFUNDS_GIVEN,
        PURCHASES,
        REFUNDS_RECEIVED
    }

    private static final class Account {
        private final Map<Item, BigInteger> microsByItem = new EnumMap<>(Item.class);

        /** A positive balance is owed to this carrier. */
        void write(Appendable output, Party party, String currency) throws IOException {
            BigInteger balance = getMicros(Item.SALES)
                    .subtract(getMicros(Item.REFUNDS_GIVEN))
                    .subtract(getMicros(Item.PURCHASES))
                    .add(getMicros(Item.REFUNDS_RECEIVED));
            CsvOutput.writeRow(
                    output,
                    party.id(),
                    party.kind(),
                    getMicros(Item.SALES),
                    getMicros(Item.REFUNDS_GIVEN),
                    getMicros(Item.PURCHASES),
                    getMicros(Item.REFUNDS_RECEIVED),
                    balance,
                    new BigDecimal(Formats.formatAmount(balance)),
                    currency);
        }

        private BigInteger getMicros(Item item) {
            return microsByItem.getOrDefault(item, BigInteger.ZERO);
        }
    }
}
