package io.bwbroker.raft.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileMetadataStoreTest {
    private static byte[] createValue(int content) {
        byte[] value = new byte[MetadataStore.MAX_VALUE_BYTES];
        Arrays.fill(value, (byte) content);
        return value;
    }

    private static void writeValue(Path directory, String name, int content) {
        try (FileMetadataStore store = FileMetadataStore.open(directory)) {
            store.write(name, createValue(content));
        }
    }

    private static byte[] readValue(Path directory, String name) {
        try (FileMetadataStore store = FileMetadataStore.open(directory)) {
            return store.read(name);
        }
    }

    @Test
    void keepsTheLastValueOfEachName(@TempDir Path directory) {
        writeValue(directory, "vote", 1);
        writeValue(directory, "progress", 2);
        writeValue(directory, "vote", 3);
        assertThat(readValue(directory, "vote")).isEqualTo(createValue(3));
        assertThat(readValue(directory, "progress")).isEqualTo(createValue(2));
        assertThat(readValue(directory, "other")).isNull();
    }

    @Test
    void refusesAnOversizedValue(@TempDir Path directory) {
        try (FileMetadataStore store = FileMetadataStore.open(directory)) {
            assertThatThrownBy(() -> store.write("vote", new byte[2049])).hasMessageContaining("length=2049");
            assertThat(store.read("vote")).isNull();
        }
    }

    @Property(tries = 30)
    void repeatedTornWritesLeaveTheOldOrTheNewValue(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        try (TestDirectory directory = TestDirectory.create()) {
            Path file = directory.path().resolve(FileMetadataStore.FILE_NAME);
            writeValue(directory.path(), "vote", 0);
            for (int content = 1; content < 8; content++) {
                byte[] oldValue = readValue(directory.path(), "vote");
                byte[] oldFile = Files.readAllBytes(file);
                writeValue(directory.path(), "vote", content);
                byte[] tornFile = Files.readAllBytes(file);
                for (int start = 0; start < oldFile.length; start += Sectors.SECTOR_BYTES) {
                    if (random.nextInt(4) == 0) {
                        System.arraycopy(oldFile, start, tornFile, start, Sectors.SECTOR_BYTES);
                    }
                }
                Files.write(file, tornFile);
                assertThat(readValue(directory.path(), "vote")).isIn(oldValue, createValue(content));
            }
        }
    }

    @Property(tries = 50)
    void reportsAnyFlippedBit(@ForAll @IntRange(max = 2 * FileMetadataStore.SLOT_BYTES - 1) int position)
            throws IOException {
        try (TestDirectory directory = TestDirectory.create()) {
            writeValue(directory.path(), "vote", 1);
            writeValue(directory.path(), "vote", 2);
            TestDirectory.flipBit(directory.path().resolve(FileMetadataStore.FILE_NAME), position);
            assertThatThrownBy(() -> readValue(directory.path(), "vote")).isInstanceOf(CorruptDataException.class);
        }
    }

    @Test
    void reportsAShortenedFile(@TempDir Path directory) throws IOException {
        writeValue(directory, "vote", 1);
        TestDirectory.truncateFile(directory.resolve(FileMetadataStore.FILE_NAME), FileMetadataStore.SLOT_BYTES);
        assertThatThrownBy(() -> readValue(directory, "vote")).isInstanceOf(CorruptDataException.class);
    }
}
