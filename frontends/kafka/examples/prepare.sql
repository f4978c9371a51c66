-- A row in this table asks for a snapshot.
CREATE TABLE IF NOT EXISTS public.signals (id varchar(42) PRIMARY KEY, type varchar(32), data text);

-- Debezium's settings do not alter a publication that it has made before. Nor do they publish generated columns, without which
-- PostgreSQL 18 refuses to identify a table by its whole rows.
DO $$ BEGIN
    IF current_setting('server_version_num')::int >= 180000 THEN
        IF NOT EXISTS (SELECT FROM pg_publication WHERE pubname = 'dbz_publication') THEN
            CREATE PUBLICATION dbz_publication FOR ALL TABLES;
        END IF;
        ALTER PUBLICATION dbz_publication SET (publish_generated_columns = stored);
    END IF;
    IF EXISTS (SELECT FROM pg_publication WHERE pubname = 'dbz_publication') THEN
        ALTER PUBLICATION dbz_publication SET (publish_via_partition_root = true);
    END IF;
END $$;

-- Debezium publishes all tables, and PostgreSQL then refuses updates and deletes in those that have no primary key.
-- So those are identified by their whole rows, today and whenever a command leaves a table without a key. So are their partitions,
-- whose own keys no event has. But PostgreSQL also refuses whole rows that a publication has only in part, so such a table goes back to its key.
CREATE OR REPLACE FUNCTION public.identify_keyless_tables() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    target regclass;
    identity text;
BEGIN
    -- Each ALTER TABLE below fires the trigger again.
    IF current_setting('braid.identifying', true) = 'on' THEN
        RETURN;
    END IF;
    PERFORM set_config('braid.identifying', 'on', true);
    FOR target, identity IN
        WITH keyed AS (
            SELECT indrelid AS oid FROM pg_index WHERE indisprimary AND indimmediate
        ), published_in_part AS (
            -- Earlier releases lack the fields that are read as JSON.
            SELECT prrelid AS oid FROM pg_publication p JOIN pg_publication_rel r ON prpubid = p.oid
            WHERE (pubupdate OR pubdelete) AND to_jsonb(r) ->> 'prattrs' IS NOT NULL
            UNION
            SELECT attrelid FROM pg_publication p, pg_attribute
            WHERE (pubupdate OR pubdelete) AND NOT attisdropped
                AND (attgenerated = 'v' OR attgenerated = 's' AND to_jsonb(p) ->> 'pubgencols' = 'n')
                AND (puballtables OR attrelid IN (SELECT prrelid FROM pg_publication_rel WHERE prpubid = p.oid))
        ), tables AS (
            SELECT c.oid, relreplident, c.oid IN (TABLE keyed) AS has_key,
                relispartition AND pg_partition_root(c.oid) NOT IN (TABLE keyed) AS has_keyless_root,
                c.oid IN (TABLE published_in_part)
                    OR relispartition AND EXISTS (SELECT FROM pg_partition_ancestors(c.oid) WHERE relid IN (TABLE published_in_part)) AS is_in_part
            FROM pg_class c WHERE relkind IN ('r', 'p') AND relpersistence = 'p' AND c.oid >= 16384
        )
        SELECT oid, CASE relreplident WHEN 'd' THEN 'FULL' ELSE 'DEFAULT' END FROM tables
        WHERE relreplident = 'd' AND (NOT has_key OR has_keyless_root AND NOT is_in_part)
            OR relreplident = 'f' AND has_key AND is_in_part
    LOOP
        EXECUTE format('ALTER TABLE %s REPLICA IDENTITY %s', target, identity);
    END LOOP;
    PERFORM set_config('braid.identifying', 'off', true);
END $$;

DROP EVENT TRIGGER IF EXISTS identify_keyless_tables;
CREATE EVENT TRIGGER identify_keyless_tables ON ddl_command_end
    WHEN TAG IN ('CREATE TABLE', 'CREATE TABLE AS', 'SELECT INTO', 'CREATE SCHEMA', 'ALTER TABLE', 'CREATE PUBLICATION', 'ALTER PUBLICATION')
    EXECUTE FUNCTION public.identify_keyless_tables();

-- This fires the trigger for the tables that exist.
ALTER TABLE public.signals REPLICA IDENTITY DEFAULT;
