-- A row in this table asks for a snapshot.
CREATE TABLE IF NOT EXISTS public.signals (id varchar(42) PRIMARY KEY, type varchar(32), data text);

-- Debezium publishes all tables, and PostgreSQL then refuses updates and deletes in those that have no primary key.
-- So those are identified by their whole rows, today and whenever a command leaves a table without a key.
CREATE OR REPLACE FUNCTION public.identify_keyless_tables() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    keyless regclass;
BEGIN
    -- Each ALTER TABLE below fires the trigger again.
    IF current_setting('braid.identifying', true) = 'on' THEN
        RETURN;
    END IF;
    PERFORM set_config('braid.identifying', 'on', true);
    FOR keyless IN
        SELECT c.oid FROM pg_class c
        WHERE relkind IN ('r', 'p') AND relpersistence = 'p' AND relreplident = 'd' AND c.oid >= 16384
            AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indisprimary AND indimmediate)
    LOOP
        EXECUTE format('ALTER TABLE %s REPLICA IDENTITY FULL', keyless);
    END LOOP;
    PERFORM set_config('braid.identifying', 'off', true);
END $$;

DROP EVENT TRIGGER IF EXISTS identify_keyless_tables;
CREATE EVENT TRIGGER identify_keyless_tables ON ddl_command_end
    WHEN TAG IN ('CREATE TABLE', 'CREATE TABLE AS', 'SELECT INTO', 'CREATE SCHEMA', 'ALTER TABLE')
    EXECUTE FUNCTION public.identify_keyless_tables();

-- This fires the trigger for the tables that exist.
ALTER TABLE public.signals REPLICA IDENTITY DEFAULT;

-- Debezium's settings do not alter a publication that it has made before.
DO $$ BEGIN
    IF EXISTS (SELECT FROM pg_publication WHERE pubname = 'dbz_publication') THEN
        ALTER PUBLICATION dbz_publication SET (publish_via_partition_root = true);
    END IF;
END $$;
