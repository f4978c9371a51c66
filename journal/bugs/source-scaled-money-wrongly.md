# Money had the wrong scale unless its currency had two decimals

**Found by.** An independent test.

**How it showed.** 98,000 yen arrived as `$980.00`.

**Cause.** The source printed money in the locale C. A value is stored without its scale, which only `lc_monetary` gives.

**Fix.** The locale C stays only where the scale is the same. Otherwise the database's own is used, and is one of a table's stamps.

**Cost.** Such a database's tables with money are copied once after the upgrade, and their values get its form.

**Test.** `AlteredTypesTest.moneyHasTheScaleOfTheDatabasesCurrency`.
