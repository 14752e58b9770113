package io.bwbroker.raft.storage;

import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RateLimiter;

/** Tunes RocksDB for a small process that shares its disk with many others (journal/history-store.md). */
final class RocksOptions {
    /** Pinned, so that a newer library keeps writing files that the previous release can read. */
    private static final int TABLE_FORMAT_VERSION = 7;

    private static final long MEMTABLE_BYTES = 4 << 20;
    private static final long BLOCK_CACHE_BYTES = 2 << 20;
    private static final double FILTER_BITS_PER_KEY = 12;
    private static final long WRITE_BYTES_PER_S = 48 << 20;
    /** A short period keeps each burst of flush and compaction writes below 1 MiB. */
    private static final long RATE_LIMIT_PERIOD_US = 20_000;

    private RocksOptions() {}

    static Options createOptions() {
        // The native options share ownership of these three objects.
        try (LRUCache cache = new LRUCache(BLOCK_CACHE_BYTES, 0);
                BloomFilter filter = new BloomFilter(FILTER_BITS_PER_KEY);
                RateLimiter rateLimiter = new RateLimiter(WRITE_BYTES_PER_S, RATE_LIMIT_PERIOD_US)) {
            return new Options()
                    // Filters and indexes stay outside the cache, so that a lookup of a new key never waits for them.
                    .setTableFormatConfig(new BlockBasedTableConfig()
                            .setFormatVersion(TABLE_FORMAT_VERSION)
                            .setBlockCache(cache)
                            .setFilterPolicy(filter)
                            .setBlockSize(16 << 10))
                    .setCompressionType(CompressionType.LZ4_COMPRESSION)
                    .setWriteBufferSize(MEMTABLE_BYTES)
                    .setMaxWriteBufferNumber(4)
                    .setArenaBlockSize(128 << 10)
                    .setMemtableWholeKeyFiltering(true)
                    .setMemtablePrefixBloomSizeRatio(0.02)
                    .setAllowConcurrentMemtableWrite(false)
                    .setTargetFileSizeBase(8 << 20)
                    .setMaxBytesForLevelBase(32 << 20)
                    .setLevel0FileNumCompactionTrigger(8)
                    .setMaxBackgroundJobs(2)
                    .setMaxFileOpeningThreads(1)
                    .setRateLimiter(rateLimiter)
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
    }
}
