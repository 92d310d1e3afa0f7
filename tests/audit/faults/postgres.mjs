export { Postgres } from '../../promises/check/record/machines/postgres.mjs';
