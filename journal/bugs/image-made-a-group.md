# A page of another origin could make a group with an image tag

**Found by.** A tester.

**How it showed.** Chromium loaded an image whose address was a read in a new group from `latest`. The group's real consumer then got
none of 100 changes.

**Cause.** To a plain HTTP host that is not loopback, a browser sends neither `Origin` nor `Sec-Fetch-Site` with an image, and the
guard took that for no browser.

**Fix.** A read in a group is refused if a browser's `User-Agent` and `Accept-Language` come with none of those headers, and with no
`Referer` of the node itself. A page cannot remove those two without sending its origin. Making groups only by POST would have broken
the documented read.

**Cost.** Such a read typed into the address bar is refused too.

**Test.** `SiteTest.anImageOfAnUnknownPageMakesNoGroup`.
