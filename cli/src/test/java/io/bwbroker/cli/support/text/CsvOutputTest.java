package io.bwbroker.cli.support.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class CsvOutputTest {
    @Test
    void neutralizesFormulasAndControlCharactersButNotNumbers() throws IOException {
        StringBuilder output = new StringBuilder();

        CsvOutput.writeRow(output, "a-b", "=1+1", " @A1", "-2", "x;+1", "\t=1", -2, null, "a,b");

        assertThat(output).hasToString("a-b,'=1+1,' @A1,'-2,x;'+1,<U+0009>=1,-2,,\"a,b\"\n");
    }
}
