//! DataFusion's four rules for subqueries move a condition on the outer row by the names of its columns, and past
//! operators whose results depend on it. They also forget that IN can be NULL outside a WHERE.
//!
//! The rules are switched off, and [`crate::subqueries`] does their work. That can go once every case here has been
//! mended, the oracles pass with the rules on, and NOT IN needs no join that holds all rows in one process.

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed("SELECT y FROM u WHERE y >= ALL (SELECT y FROM u WHERE y > 0)", "1; 1; 3; 7; NULL", "7");
    crate::tests::assert_fixed(
        "SELECT (SELECT max(y) FROM u WHERE u.k = t.k HAVING count(*) <= 1) FROM t WHERE x = 2",
        "3",
        "NULL",
    );
    crate::tests::assert_fixed("SELECT count(*) FROM t WHERE EXISTS (SELECT max(y) FROM u WHERE u.k = t.k)", "5", "8");
    crate::tests::assert_fixed(
        "SELECT count(*) FROM t WHERE EXISTS (SELECT 1 FROM u WHERE u.k = t.k OFFSET 2)",
        "5",
        "0",
    );
    crate::tests::assert_fixed("SELECT count(*) FROM t WHERE (x IN (SELECT y FROM u)) IS NULL", "0", "4");
    crate::tests::assert_fixed(
        "SELECT count(*) FROM t, LATERAL (SELECT DISTINCT y FROM u WHERE u.k < t.k) v",
        "12",
        "10",
    );
}
