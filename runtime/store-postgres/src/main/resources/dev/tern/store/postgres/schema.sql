-- One region's store. It is run once, in the region's own schema, and then owners.sql is.

-- Tells this store from any other, and from an empty one at the same address.
CREATE TABLE identity (id uuid NOT NULL, cluster bigint);
INSERT INTO identity VALUES (gen_random_uuid());

CREATE TABLE shards (
  shard      int PRIMARY KEY,
  epoch      bigint NOT NULL DEFAULT 0,
  sequence   bigint NOT NULL DEFAULT 0,
  assignment bigint NOT NULL DEFAULT 0
) WITH (fillfactor = 20);

-- The spare room lets an update stay on its page and leave the index alone.
CREATE TABLE entries (
  shard int,
  key   bytea,
  value bytea NOT NULL,
  PRIMARY KEY (shard, key)
) WITH (fillfactor = 70);
