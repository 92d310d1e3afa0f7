-- Applies one batch from the standard input. Its cursor is saved in the same transaction.
create temporary table batch (line jsonb);
\copy batch from pstdin with (format csv, quote e'\x01', delimiter e'\x02')
select line->>'cursor' as cursor, line->>'round' as round, line->>'caughtUp' as caught_up,
  line->>'endsLap' as ends_lap
from batch where line ? 'cursor' \gset

-- A feed that begins without a cursor counts its rounds anew.
update actors set round = 0 where type = :'type' and not exists (select from feeds where type = :'type');

insert into actors
select distinct on (line->>'key') :'type', line->>'key', (line->'version')::bigint, line->'state', :round
from batch where line ? 'key' and not line ? 'deleted'
on conflict (type, key)
do update set version = excluded.version, state = excluded.state, round = excluded.round;

delete from actors
where type = :'type' and key = any (array(select line->>'key' from batch where line ? 'deleted'));

-- An actor that a whole round has not given is gone, as after a restore from before its birth.
delete from actors where :ends_lap and type = :'type' and round < :round;

insert into feeds values (:'type', :'cursor') on conflict (type) do update set cursor = excluded.cursor;
select :caught_up;
