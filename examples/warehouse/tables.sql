set client_min_messages = warning;

create table if not exists feeds (type text primary key, cursor text not null);

create table if not exists actors (
  type text,
  key text,
  version bigint not null,
  state jsonb, -- null if the node's build could not read it
  round int not null,
  primary key (type, key)
);
create index if not exists actors_by_round on actors (type, round);
