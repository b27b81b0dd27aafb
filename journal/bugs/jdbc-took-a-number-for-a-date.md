# JDBC took a number for a date

**Found** by independent testing of the clients, at 27b68234.

**Showed** as `DELETE ... WHERE day < ?` deleting every row for `setInt(1, 20270105)`.

**Cause.** The driver sends an integer beside a date as the date that many days after 1970.

**Fix.** A bound date after 9999 is refused, which any number of that form gives. A smaller one has the bytes of a sound date, so the guide names it.

**Test.** `test_jdbc_takes_no_number_like_20270105_for_a_date`.
