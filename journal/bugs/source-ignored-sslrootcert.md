# A source ignored the authority that its URL named

**Found by.** An independent test.

**How it showed.** With `sslmode=require&sslrootcert=FILE`, it gave its password to a server that `psql` refused.

**Cause.** In libpq that means `verify-ca`. The JDBC driver checks nothing.

**Fix.** It now means `verify-ca` here too, and `add` refuses `sslrootcert` with a weaker mode. The default still checks no certificate, as in libpq, since no authority is known.

**Cost.** A stored source with a wrong or missing file fails until the file is right.

**Test.** `SourceConfigTest.aNamedAuthorityIsCheckedOrElseTheSourceIsRefused`.
