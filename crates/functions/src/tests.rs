use datafusion::arrow::array::{Array, ArrayRef, BooleanArray, Int64Array, RecordBatch};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::util::display::array_value_to_string;
use datafusion::prelude::SessionContext;

use super::*;

const MAX: i64 = i64::MAX;
const MIN: i64 = i64::MIN;

/// The first column of `query` over a table `t (x)`. NULL is shown as nothing.
async fn column(query: &str, x: impl Into<Int64Array>) -> Result<Vec<String>> {
    let context = SessionContext::new_with_state(session_state());
    let table = context.read_batch(RecordBatch::try_from_iter([("x", Arc::new(x.into()) as ArrayRef)])?)?;
    // Copies of the state share one catalog, which tests that run side by side must not.
    context.register_catalog_list(Arc::new(datafusion::catalog::MemoryCatalogProviderList::new()));
    context.sql("CREATE DATABASE datafusion").await?;
    context.sql("CREATE SCHEMA public").await?;
    context.register_table("t", table.into_view())?;
    let batches = context.sql(query).await?.collect().await?;
    let cells =
        batches.iter().flat_map(|batch| (0..batch.num_rows()).map(|row| array_value_to_string(batch.column(0), row)));
    Ok(cells.collect::<Result<_, _>>()?)
}

#[tokio::test]
async fn overflow_is_an_error() {
    for value in [
        "x + 1",
        "x - 1",
        "1 - x",
        "x * 2",
        "x + x",
        "-x",
        "abs(x)",
        "x / -1",
        "x / 0",
        "x % 0",
        "9223372036854775807 + 1",
        "CAST(x % 2 + 2147483646 AS INT) * CAST(2 AS INT)",
        "CAST(x % 2 + 100 AS TINYINT) + CAST(100 AS TINYINT)",
        "(SELECT max(x + 1) FROM t)",
    ] {
        let error = column(&format!("SELECT {value} FROM t"), vec![0, MAX, MIN]).await.expect_err(value).to_string();
        assert!(error.to_lowercase().contains("overflow") || error.contains("by zero"), "{value}: {error}");
    }
}

#[tokio::test]
async fn a_decimal_must_fit_its_precision() {
    let nines = "9".repeat(38);
    let query = |value| format!("SELECT {value} FROM (SELECT x, CAST('{nines}' AS DECIMAL(38, 0)) AS d FROM t)");
    for value in [
        "d + x",
        "-d - x",
        "d + 1",
        "CAST(x * 1100000000000000000 AS DECIMAL(19, 0)) * CAST('99999999999999999999' AS DECIMAL(20, 0))",
        "CAST('1100000000000000000000000000000000' AS DECIMAL(38, 0)) * 10 / x",
    ] {
        let error = column(&query(value), vec![1]).await.expect_err(value).to_string();
        assert!(error.contains("does not fit"), "{value}: {error}");
    }
    assert_eq!(column(&query("d + x"), vec![Some(0), None]).await.unwrap(), [&nines, ""]);
    assert_eq!(column(&query("-d - x"), vec![0]).await.unwrap(), [format!("-{nines}")]);
}

#[tokio::test]
async fn rows_that_are_not_computed_cannot_overflow() {
    let garbage = Int64Array::new(vec![MAX, 1].into(), Some(NullBuffer::from(vec![false, true])));
    assert_eq!(column("SELECT x + 1 FROM t", garbage).await.unwrap(), ["", "2"]);
    assert_eq!(column("SELECT CASE WHEN x < 9 THEN x + 1 END FROM t", vec![MAX, 1]).await.unwrap(), ["", "2"]);
    assert_eq!(column("SELECT x + 1 FROM t GROUP BY ROLLUP (x + 1) ORDER BY 1", vec![1]).await.unwrap(), ["2", ""]);
}

#[tokio::test]
async fn division_by_a_constant_is_exact() {
    for divisor in [2, 3, 7, 8, 1000, 1_000_003, (1 << 32) + 1, 1 << 62, (1 << 62) + 1, MAX - 1, MAX] {
        let multiples = [0, divisor, -divisor, MAX / divisor * divisor, MIN / divisor * divisor, MAX, MIN];
        let values: Vec<_> = multiples.iter().flat_map(|x| [x.saturating_sub(1), *x, x.saturating_add(1)]).collect();
        for (operator, operate) in [("/", i64::wrapping_div as fn(i64, i64) -> i64), ("%", i64::wrapping_rem)] {
            let expected: Vec<_> = values.iter().map(|&x| operate(x, divisor).to_string()).collect();
            assert_eq!(
                column(&format!("SELECT x {operator} {divisor} FROM t"), values.clone()).await.unwrap(),
                expected
            );
        }
    }
}

#[tokio::test]
async fn only_the_final_sum_has_to_fit() {
    for query in
        ["SELECT sum(x) FROM t", "SELECT sum(x) FROM t GROUP BY x IS NULL OR x <> 0", "SELECT sum(DISTINCT x) FROM t"]
    {
        assert_eq!(column(query, vec![MAX, 1, -1]).await.unwrap(), [MAX.to_string()]);
        assert!(column(query, vec![MAX, 1]).await.unwrap_err().to_string().contains("overflow"));
        assert_eq!(column(query, vec![None]).await.unwrap(), [""]);
    }
    let huge = "SELECT sum(CAST(x AS DECIMAL(38, 19))) FROM t";
    assert!(column(huge, vec![MAX; 4]).await.unwrap_err().to_string().contains("overflow"));
    assert_eq!(column(huge, vec![MAX, MAX, -MAX, -MAX, 1]).await.unwrap(), ["1.0000000000000000000"]);
}

#[tokio::test]
async fn sums_of_every_width_agree_with_and_without_groups() {
    for width in
        ["UInt64", "Decimal32(5, 1)", "Decimal64(9, 1)", "Decimal128(9, 1)", "Decimal128(38, 1)", "Decimal256(50, 1)"]
    {
        for (distinct, groups, total) in [("", "", 7.0), ("", "GROUP BY x > 0", 7.0), ("DISTINCT", "", 5.0)] {
            let query = format!("SELECT sum({distinct} arrow_cast(x, '{width}'))::DOUBLE, count(*) FROM t {groups}");
            assert_eq!(column(&query, vec![2, 2, 3]).await.unwrap(), [format!("{total:?}")], "{query}");
        }
    }
}

#[tokio::test]
async fn sums_slide() {
    let values = vec![Some(1), Some(1), Some(2), None, None];
    let query = |distinct| format!("SELECT sum({distinct} x) OVER (ORDER BY x ROWS 1 PRECEDING) FROM t");
    assert_eq!(column(&query(""), values.clone()).await.unwrap(), ["1", "2", "3", "2", ""]);
    assert_eq!(column(&query("DISTINCT"), values).await.unwrap(), ["1", "1", "3", "2", ""]);
}

#[test]
fn partial_sums_merge_however_they_were_made() {
    use datafusion::logical_expr::EmitTo;
    use datafusion::physical_expr::{aggregate::AggregateExprBuilder, expressions::col};

    let values: ArrayRef = Arc::new(Int64Array::from(vec![Some(MAX), Some(MAX), None, Some(5), Some(7)]));
    let schema = RecordBatch::try_from_iter([("x", values.clone())]).unwrap().schema();
    let sum = AggregateExprBuilder::new(sum::function(), vec![col("x", &schema).unwrap()]).schema(schema).alias("sum");
    let sum = sum.build().unwrap();
    let filter = BooleanArray::from(vec![Some(true), Some(true), Some(true), Some(false), None]);
    let groups = [0, 0, 1, 1, 1];
    let [mut partial, mut total] = [(); 2].map(|()| sum.create_groups_accumulator().unwrap());
    partial.update_batch(std::slice::from_ref(&values), &groups, Some(&filter), 2).unwrap();
    total.merge_batch(&partial.state(EmitTo::All).unwrap(), &[0, 1], 2).unwrap();
    let negated = datafusion::arrow::compute::kernels::numeric::neg(&values).unwrap();
    total.merge_batch(&partial.convert_to_state(&[negated], Some(&filter)).unwrap(), &groups, 2).unwrap();
    assert_eq!(total.evaluate(EmitTo::All).unwrap().to_data(), Int64Array::from(vec![Some(0), None]).to_data());
}

#[tokio::test]
async fn ranks_are_bigint() {
    for rank in ["row_number()", "rank()", "dense_rank()", "ntile(2)"] {
        let query = format!("SELECT arrow_typeof(r) || r FROM (SELECT {rank} OVER (ORDER BY x) AS r FROM t)");
        assert_eq!(column(&query, vec![5, 6]).await.unwrap(), ["Int641", "Int642"]);
    }
}

#[tokio::test]
async fn epoch_ms_goes_both_ways() {
    for (value, expected) in [
        ("TIMESTAMP '2027-01-04 11:06:50.3359'", "1799060810335"),
        ("TIMESTAMP '1969-12-31 23:59:59.9994'", "0"),
        ("DATE '1970-01-02'", "86400000"),
        ("x", "1970-01-01T00:00:01.500"),
    ] {
        assert_eq!(column(&format!("SELECT epoch_ms({value}) FROM t"), vec![1500]).await.unwrap(), [expected]);
    }
}

#[tokio::test]
async fn randomness_follows_the_seed() {
    let draw = async |seed| {
        seed_this_thread(seed);
        column("SELECT uuid() || random() || rand() FROM t", vec![1, 2]).await.unwrap()
    };
    let first = draw(1).await;
    assert_ne!(first[0], first[1]);
    assert_eq!(first, draw(1).await);
    assert_ne!(first, draw(2).await);
}
