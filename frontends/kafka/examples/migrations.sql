-- PostgreSQL logs no changes of schema. These triggers log the name of each table whose rows such a change has made different.
-- This file also gives each table REPLICA IDENTITY FULL, without which an update lacks the large columns that it did not change.
create schema braid;

-- This stays empty. The connector's settings give it one row in each snapshot that has the whole database.
create table braid.snapshot (whole boolean primary key, transactions text);

-- A snapshot on a slot that exists already reads what is visible, and the changes then go on from the log's end. A commit that is logged
-- but not yet visible would be in neither, so this waits for the writers of that moment. It returns the transactions that are visible.
create function braid.settle() returns text language plpgsql set search_path = pg_catalog as $$
declare
    writers text[] := array(
        select virtualtransaction from pg_locks join pg_database d on d.oid = database
        where datname = current_database() and granted and mode in ('RowExclusiveLock', 'AccessExclusiveLock')
          and pid is distinct from pg_backend_pid() and current_setting('transaction_isolation') = 'read committed');
begin
    while exists (select from pg_locks where locktype = 'transactionid' and virtualtransaction = any (writers)) loop
        perform pg_sleep(0.1);
    end loop;
    return pg_current_snapshot();
end $$;

-- PostgreSQL refuses updates and deletes if a publication leaves out a part of the identity. So these tables must not have a full one:
-- those with a list of columns, and from version 18 those with generated ones. Older versions lack the fields that are read as JSON.
create view braid.published_in_part as
    select coalesce(tree.relid::oid, prrelid) as id
    from pg_publication_rel r join pg_publication p on p.oid = prpubid left join pg_partition_tree(prrelid) tree on true
    where to_jsonb(r) ->> 'prattrs' is not null and (pubupdate or pubdelete)
    union select attrelid from pg_attribute
    where current_setting('server_version_num')::int >= 180000 and attgenerated <> '' and not attisdropped
      and (attgenerated = 'v' or (select bool_and(to_jsonb(p) ->> 'pubgencols' = 's') from pg_publication p) is not true);

create view braid.lacking_identity as
    select t.oid as id from pg_class t join pg_namespace n on n.oid = relnamespace
    where relkind = 'r' and relreplident <> 'f' and relpersistence <> 't' and nspname not in ('pg_catalog', 'information_schema')
      and t.oid not in (table braid.published_in_part);

do $$
declare
    lacking regclass;
begin
    for lacking in select id from braid.lacking_identity loop
        execute format('alter table %s replica identity full', lacking);
        commit; -- Only one table is locked at a time.
    end loop;
end $$;

create function braid.set_identity() returns event_trigger language plpgsql security definer
    set search_path = pg_catalog, pg_temp set braid.creating = 'yes' as $$
declare
    lacking regclass;
begin
    for lacking in select id from braid.lacking_identity
                   where id in (select objid from pg_event_trigger_ddl_commands() where object_type = 'table') loop
        execute format('alter table %s replica identity full', lacking);
    end loop;
end $$;

create function braid.reset_identity() returns event_trigger language plpgsql security definer
    set search_path = pg_catalog, pg_temp as $$
declare
    blocked regclass;
    name text;
begin
    if current_setting('braid.creating', true) = 'yes' then
        return;
    end if;
    perform set_config('braid.creating', 'yes', true);
    for blocked, name in select t.oid, nspname || '.' || relname from pg_class t join pg_namespace n on n.oid = relnamespace
                         where relkind = 'r' and relreplident = 'f' and t.oid in (table braid.published_in_part) loop
        execute format('alter table %s replica identity default', blocked);
        perform pg_logical_emit_message(true, 'braid.identity', name);
    end loop;
    perform set_config('braid.creating', '', true);
end $$;

-- The types of a table's columns, and those of which their arrays, domains, composites and ranges are made.
create function braid.types_of(oid) returns oid[] language sql stable as $$
    with recursive types(id) as (
        select atttypid from pg_attribute where attrelid = $1 and attnum > 0
        union select part from types join pg_type on oid = id, lateral (
            select greatest(typelem, typbasetype)
            union all select atttypid from pg_attribute where attrelid = typrelid and attnum > 0
            union all select rngsubtype from pg_range where id in (rngtypid, rngmultitypid)) parts(part))
    select array(table types)
$$;

create function braid.shapes() returns jsonb language sql security definer set search_path = pg_catalog set jit = off as $$
    select coalesce(jsonb_object_agg(nspname || '.' || relname, jsonb_build_object(
        'table', t.oid,
        'full', relreplident = 'f',
        'columns', array(select (attnum, attname, atttypid, case when atttypid <> 'varchar'::regtype then atttypmod end)::text
                         from pg_attribute
                         where attrelid = t.oid and attnum > 0 and not attisdropped order by attnum),
        'fields', array(select (attrelid, attnum)::text from pg_type p join pg_attribute on attrelid = typrelid
                        where p.oid = any (types) and attnum > 0 and not attisdropped order by 1),
        'labels', (select coalesce(jsonb_object_agg(oid, enumlabel), '{}') from pg_enum where enumtypid = any (types)),
        'key', (select conkey from pg_constraint where conrelid = t.oid and contype = 'p'))), '{}')
    from pg_class t join pg_namespace n on n.oid = relnamespace, braid.types_of(t.oid) types
    where relkind = 'r' and relpersistence <> 't' and nspname not in ('pg_catalog', 'information_schema')
$$;

create function braid.announce() returns event_trigger language plpgsql security definer set search_path = pg_catalog as $$
declare
    earlier jsonb := nullif(current_setting('braid.shapes', true), '');
begin
    if current_setting('braid.creating', true) = 'yes' then
        return;
    elsif tg_event = 'ddl_command_start' then
        perform set_config('braid.shapes', braid.shapes()::text, true);
    elsif tg_event = 'table_rewrite' then
        perform pg_logical_emit_message(true, 'braid', key) from jsonb_each(earlier)
        where (value ->> 'table')::oid = pg_event_trigger_table_rewrite_oid();
    else
        perform pg_logical_emit_message(true, case when was.value -> 'full' <> now.value -> 'full' then 'braid.identity' else 'braid' end, key)
        from jsonb_each(earlier) was full join jsonb_each(braid.shapes()) now using (key)
        where (was.value - 'labels' is distinct from now.value - 'labels' or not now.value @> was.value)
          and (was.value is not null or now.value -> 'table' in (select value -> 'table' from jsonb_each(earlier)));
    end if;
end $$;

create event trigger braid_before on ddl_command_start
    when tag in ('ALTER TABLE', 'ALTER SCHEMA', 'ALTER TYPE', 'DROP TABLE', 'DROP SCHEMA', 'DROP TYPE', 'DROP DOMAIN', 'DROP EXTENSION', 'DROP OWNED')
    execute function braid.announce();
create event trigger braid_after on ddl_command_end
    when tag in ('ALTER TABLE', 'ALTER SCHEMA', 'ALTER TYPE', 'DROP TABLE', 'DROP SCHEMA', 'DROP TYPE', 'DROP DOMAIN', 'DROP EXTENSION', 'DROP OWNED')
    execute function braid.announce();
create event trigger braid_rewrite on table_rewrite execute function braid.announce();
create event trigger braid_create on ddl_command_end
    when tag in ('CREATE TABLE', 'CREATE TABLE AS', 'SELECT INTO', 'CREATE SCHEMA')
    execute function braid.set_identity();
create event trigger braid_publish on ddl_command_end when tag in ('CREATE PUBLICATION', 'ALTER PUBLICATION', 'ALTER TABLE')
    execute function braid.reset_identity();

-- Tools for migrations often set session_replication_role, which would turn these off.
alter event trigger braid_before enable always;
alter event trigger braid_after enable always;
alter event trigger braid_rewrite enable always;
alter event trigger braid_create enable always;
alter event trigger braid_publish enable always;
