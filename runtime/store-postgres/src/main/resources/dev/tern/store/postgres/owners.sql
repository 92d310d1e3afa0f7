-- How a shard is owned and written. It is run once: on new tables, or on those of disk format 8 and
-- earlier, whose epochs had no tokens. Such an epoch has the token 0 until the shard's next fence.

ALTER TABLE shards ADD COLUMN token int NOT NULL DEFAULT 0;

DROP FUNCTION IF EXISTS fence(int[], bigint[]);
DROP FUNCTION IF EXISTS commit_batches(int[], bigint[], bigint[], bigint[], int[], int[], bytea[], bytea[]);

-- Each function is a whole transaction in one round trip, so a host that is paused holds no lock.
-- Both lock their shards in order, which keeps them apart and free of deadlocks.

CREATE FUNCTION fence(fenced int[], assignments bigint[], tokens int[])
RETURNS TABLE (granted_shard int, granted_epoch bigint) LANGUAGE plpgsql AS $$
BEGIN
  PERFORM FROM shards WHERE shard = ANY (fenced) ORDER BY shard FOR UPDATE;
  RETURN QUERY
    UPDATE shards s SET epoch = s.epoch + 1, sequence = 0, assignment = f.assignment, token = f.token
    FROM unnest(fenced, assignments, tokens) f (shard, assignment, token)
    WHERE s.shard = f.shard AND s.assignment <= f.assignment
    RETURNING s.shard, s.epoch;
END $$;

-- Applies, for each shard, the batches numbered first to last. Each key is named at most once.
CREATE FUNCTION commit_batches(
  batch_shards int[], epochs bigint[], tokens int[], firsts bigint[], lasts bigint[],
  write_shards int[], operations int[], keys bytea[], contents bytea[],
  OUT stale int[], OUT misplaced int[]) LANGUAGE plpgsql
SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_hashjoin = off
SET enable_mergejoin = off SET jit = off AS $$
DECLARE
  due int[];
BEGIN
  PERFORM FROM shards WHERE shard = ANY (batch_shards) ORDER BY shard FOR UPDATE;
  SELECT coalesce(array_agg(b.shard) FILTER (WHERE s.epoch >= b.epoch AND NOT owns), '{}'),
         coalesce(array_agg(b.shard) FILTER (WHERE s.epoch < b.epoch
           OR (owns AND b.last > s.sequence AND b.first <> s.sequence + 1)), '{}'),
         coalesce(array_agg(b.shard) FILTER (WHERE owns AND b.first = s.sequence + 1), '{}')
  INTO stale, misplaced, due
  FROM unnest(batch_shards, epochs, tokens, firsts, lasts) b (shard, epoch, token, first, last)
  JOIN shards s USING (shard),
  LATERAL (SELECT s.epoch = b.epoch AND s.token = b.token) o (owns);

  -- A repeat writes its row too. That makes it wait for the standbys, as its first try may not have.
  UPDATE shards s SET sequence = CASE WHEN s.shard = ANY (due) THEN b.last ELSE s.sequence END
  FROM unnest(batch_shards, epochs, tokens, lasts) b (shard, epoch, token, last)
  WHERE s.shard = b.shard AND s.epoch = b.epoch AND s.token = b.token AND b.last > 0;

  WITH writes AS MATERIALIZED (
    SELECT * FROM unnest(write_shards, operations, keys, contents) w (shard, operation, key, value)
    WHERE w.shard = ANY (due)
  ), put AS (
    INSERT INTO entries SELECT shard, key, value FROM writes WHERE operation = 0
    ON CONFLICT (shard, key) DO UPDATE SET value = excluded.value
  ), appended AS (
    INSERT INTO entries SELECT shard, key, value FROM writes WHERE operation = 1
    ON CONFLICT (shard, key) DO UPDATE SET value = entries.value || excluded.value
  )
  DELETE FROM entries e USING writes w WHERE w.operation = 2 AND e.shard = w.shard AND e.key = w.key;
END $$;
