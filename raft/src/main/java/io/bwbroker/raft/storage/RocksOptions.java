package io.bwbroker.raft.storage;

import java.util.Objects;
import java.util.Properties;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.RateLimiter;

/** Tunes RocksDB for a small process that shares its disk with many others (journal/decisions/history-store.md, journal/decisions/ledger.md). */
final class RocksOptions implements AutoCloseable {
    /** Pinned, so that a newer library keeps writing files that the previous release can read. */
    private static final int TABLE_FORMAT_VERSION = 7;

    /** RocksDB reserves 10 for other files. It opens table files on demand, and closes the least recently used. */
    static final int MAX_OPEN_FILE_COUNT = 42;

    /** Above the size of an early checkpoint, so that the two cause one flush. */
    static final long MEMTABLE_BYTES = 6 << 20;

    private static final long BLOCK_CACHE_BYTES = 2 << 20;
    private static final double FILTER_BITS_PER_KEY = 12;
    private static final long WRITE_BYTES_PER_S = 128 << 20;
    /** A short period keeps each burst of flush and compaction writes below 1 MiB. */
    private static final long RATE_LIMIT_PERIOD_US = 7_000;

    final DBOptions databaseOptions;
    final ColumnFamilyOptions rowOptions;
    final ColumnFamilyOptions blockOptions;

    RocksOptions(boolean create) {
        // The native options share ownership of these three objects.
        try (LRUCache cache = new LRUCache(BLOCK_CACHE_BYTES, 0);
                BloomFilter filter = new BloomFilter(FILTER_BITS_PER_KEY);
                RateLimiter rateLimiter = new RateLimiter(WRITE_BYTES_PER_S, RATE_LIMIT_PERIOD_US)) {
            databaseOptions = createDatabaseOptions().setCreateIfMissing(create).setRateLimiter(rateLimiter);
            // Filters and indexes stay outside the cache, so that a lookup of a new key never waits for them.
            rowOptions = configureFamily(
                            new ColumnFamilyOptions(), createTableConfig(cache).setFilterPolicy(filter))
                    .setMemtableWholeKeyFiltering(true)
                    .setMemtablePrefixBloomSizeRatio(0.02)
                    // Its flushes are small, and level compaction would rewrite all of level 1 for every few.
                    .setCompactionStyle(CompactionStyle.UNIVERSAL)
                    .setLevel0FileNumCompactionTrigger(8);
            blockOptions = configureFamily(createOptionsWithoutRewrites(), createTableConfig(cache));
        }
    }

    private static DBOptions createDatabaseOptions() {
        return new DBOptions()
                .setCreateMissingColumnFamilies(true)
                // There is no write-ahead log, and the applied position covers both column families.
                .setAtomicFlush(true)
                .setAllowConcurrentMemtableWrite(false)
                .setMaxBackgroundJobs(2)
                .setMaxFileOpeningThreads(1)
                .setMaxOpenFiles(MAX_OPEN_FILE_COUNT)
                .setTableCacheNumshardbits(0)
                .setBytesPerSync(512 << 10)
                .setCompactionReadaheadSize(256 << 10)
                .setWritableFileMaxBufferSize(256 << 10)
                .setAllowFAllocate(false)
                .setAvoidFlushDuringShutdown(true)
                .setMaxBgErrorResumeCount(0)
                .setMaxManifestFileSize(4 << 20)
                .setInfoLogLevel(InfoLogLevel.ERROR_LEVEL)
                .setKeepLogFileNum(2)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0);
    }

    private static BlockBasedTableConfig createTableConfig(LRUCache cache) {
        return new BlockBasedTableConfig()
                .setFormatVersion(TABLE_FORMAT_VERSION)
                .setBlockCache(cache)
                .setBlockSize(16 << 10);
    }

    /**
     * Blocks arrive in key order, so their files move to level 1 unchanged, and stay there for {@link BlockMerger}. By default RocksDB
     * would rewrite old files, and each file of the last level once, to clear its sequence numbers.
     */
    private static ColumnFamilyOptions createOptionsWithoutRewrites() {
        Properties properties = new Properties();
        properties.setProperty("bottommost_file_compaction_delay", Integer.toString(Integer.MAX_VALUE));
        return Objects.requireNonNull(ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties))
                .setTtl(0)
                .setLevel0FileNumCompactionTrigger(1)
                .setLevelCompactionDynamicLevelBytes(false)
                .setMaxBytesForLevelBase(1L << 40);
    }

    private static ColumnFamilyOptions configureFamily(ColumnFamilyOptions options, BlockBasedTableConfig tableConfig) {
        return options.setTableFormatConfig(tableConfig)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setWriteBufferSize(MEMTABLE_BYTES)
                .setMaxWriteBufferNumber(4)
                .setArenaBlockSize(128 << 10)
                .setTargetFileSizeBase(256 << 20);
    }

    @Override
    public void close() {
        databaseOptions.close();
        rowOptions.close();
        blockOptions.close();
    }
}
