# One missing locale mangled arguments

**Found by.** A tester.

**How it showed.** With `LC_TIME` naming a locale that was not installed, `feed create --prefix münchen/` made a feed that matched
nothing.

**Cause.** The launcher looked only at the character set, while the JVM falls back to ASCII if any category is missing. Only `put` and
`delete` refused undecoded text.

**Fix.** The launcher also heeds the warning of `locale`. Every command refuses an argument that was not decoded.

**Cost.** None.

**Test.** `PackagingIT.argumentsStayTextIfOneCategoryNamesAMissingLocale`, `PutAndTailTest.noCommandTakesAnArgumentThatWasNotDecoded`.
