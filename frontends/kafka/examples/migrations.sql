-- PostgreSQL logs no changes of schema. These triggers log the name of each table whose rows such a change has made different.
create schema braid;

create function braid.shapes() returns jsonb language sql security definer set search_path = pg_catalog as $$
    select coalesce(jsonb_object_agg(nspname || '.' || relname, jsonb_build_object(
        'table', t.oid,
        'columns', array(select (attnum, attname, atttypid, case when atttypid <> 'varchar'::regtype then atttypmod end)::text
                         from pg_attribute
                         where attrelid = t.oid and attnum > 0 and not attisdropped order by attnum),
        'labels', (with recursive types(id) as (
                       select atttypid from pg_attribute where attrelid = t.oid and attnum > 0
                       union select greatest(typelem, typbasetype) from pg_type join types on oid = id)
                   select coalesce(jsonb_object_agg(oid, enumlabel), '{}') from pg_enum join types on enumtypid = id),
        'key', (select conkey from pg_constraint where conrelid = t.oid and contype = 'p'))), '{}')
    from pg_class t join pg_namespace n on n.oid = relnamespace
    where relkind = 'r' and relpersistence <> 't' and nspname not in ('pg_catalog', 'information_schema')
$$;

create function braid.announce() returns event_trigger language plpgsql security definer set search_path = pg_catalog as $$
declare
    earlier jsonb := nullif(current_setting('braid.shapes', true), '');
begin
    if tg_event = 'ddl_command_start' then
        perform set_config('braid.shapes', braid.shapes()::text, true);
    elsif tg_event = 'table_rewrite' then
        perform pg_logical_emit_message(true, 'braid', key) from jsonb_each(earlier)
        where (value ->> 'table')::oid = pg_event_trigger_table_rewrite_oid();
    else
        perform pg_logical_emit_message(true, 'braid', key)
        from jsonb_each(earlier) was full join jsonb_each(braid.shapes()) now using (key)
        where (was.value - 'labels' is distinct from now.value - 'labels' or not now.value @> was.value)
          and (was.value is not null or now.value -> 'table' in (select value -> 'table' from jsonb_each(earlier)));
    end if;
end $$;

create event trigger braid_before on ddl_command_start
    when tag in ('ALTER TABLE', 'ALTER SCHEMA', 'ALTER TYPE', 'DROP TABLE', 'DROP SCHEMA', 'DROP TYPE', 'DROP DOMAIN', 'DROP OWNED')
    execute function braid.announce();
create event trigger braid_after on ddl_command_end
    when tag in ('ALTER TABLE', 'ALTER SCHEMA', 'ALTER TYPE', 'DROP TABLE', 'DROP SCHEMA', 'DROP TYPE', 'DROP DOMAIN', 'DROP OWNED')
    execute function braid.announce();
create event trigger braid_rewrite on table_rewrite execute function braid.announce();

-- Tools for migrations often set session_replication_role, which would turn these off.
alter event trigger braid_before enable always;
alter event trigger braid_after enable always;
alter event trigger braid_rewrite enable always;
