package io.bwbroker.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One page of a listing. {@code next} is the cursor of the following page, or null on the last. */
public record FeedPage(List<Feed> feeds, @Nullable String next) {}
