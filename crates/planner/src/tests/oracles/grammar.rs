//! Random queries whose answers SQL fixes completely: a LIMIT or a `row_number` orders by every column.
//!
//! A column's name decides its type, and there are only a few names for columns and tables. So names shadow each other
//! all the time, and a query is well typed whichever column a name turns out to mean.

use itertools::Itertools;

/// Random numbers that depend on the seed alone, and not on the version of a library.
pub struct Random(pub u64, pub u64);

impl Random {
    pub fn below(&mut self, limit: usize) -> usize {
        self.1 += 1;
        twox_hash::XxHash3_64::oneshot_with_seed(self.0, &self.1.to_le_bytes()) as usize % limit
    }

    pub fn percent(&mut self, chance: usize) -> bool {
        self.below(100) < chance
    }

    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Type {
    Integer,
    Text,
    Double,
    Decimal,
    Boolean,
    Timestamp,
    Date,
    Struct,
    List,
}

use Type::*;

/// The first [`STORED_COLUMNS`] are those of every table.
pub const COLUMNS: [(&str, Type); 11] = [
    ("k", Integer),
    ("x", Integer),
    ("s", Text),
    ("f", Double),
    ("p", Decimal),
    ("b", Boolean),
    ("ts", Timestamp),
    ("d", Date),
    ("y", Integer),
    ("r", Struct),
    ("l", List),
];
pub const STORED_COLUMNS: usize = 8;
const COMPARISONS: [&str; 7] = ["=", "=", "<>", "<", "<=", ">", ">="];

impl Type {
    pub fn name(self) -> &'static str {
        ["BIGINT", "VARCHAR", "DOUBLE", "DECIMAL(5, 2)", "BOOLEAN", "TIMESTAMP", "DATE"][self as usize]
    }

    /// The values that tables hold and that constants take. Sums of these doubles are exact in any order.
    pub fn values(self) -> &'static [&'static str] {
        match self {
            Integer => &["0", "1", "1", "2", "2", "3", "-1", "10"],
            Text => &["a", "a", "b", "ab", "B", "1", "01", "10", "9"],
            Double | Decimal => &["0.25", "1.00", "1.00", "1.50", "2.00", "2.75", "-1.50", "10.00"],
            Boolean => &["true", "false"],
            Timestamp => &[
                "2027-01-04 00:00:00",
                "2027-01-04 08:00:00",
                "2027-01-04 23:00:00",
                "2027-01-05 09:00:00.5",
                "2026-12-31 22:30:00",
                "1969-12-31 23:59:59.5",
            ],
            Date => &["2027-01-04", "2027-01-04", "2027-01-05", "2026-12-31", "1969-12-31"],
            Struct | List => unreachable!("these are built by expressions"),
        }
    }
}

#[derive(Clone)]
struct Column {
    /// How an expression refers to it.
    text: String,
    kind: Type,
}

/// What an expression can refer to.
#[derive(Clone, Default)]
struct Scope {
    own: Vec<Column>,
    outer: Vec<Column>,
    /// Whether the expression stands where Reweave takes no subqueries.
    is_plain: bool,
}

impl Scope {
    fn plain(&self) -> Scope {
        Scope { is_plain: true, ..self.clone() }
    }

    fn without_outer(&self) -> Scope {
        Scope { outer: Vec::new(), ..self.clone() }
    }
}

/// The columns of a query, as indexes into [`COLUMNS`].
type Shape = Vec<usize>;

pub struct Grammar {
    pub random: Random,
    /// Adds the casts and functions to which Reweave gives another meaning than DataFusion does. The interpreter
    /// evaluates with DataFusion's, so it cannot judge them.
    has_own_functions: bool,
    /// The tables and WITH queries in sight.
    tables: Vec<(&'static str, Shape)>,
}

impl Grammar {
    pub fn new(seed: u64, has_own_functions: bool) -> Self {
        let tables = ["t", "u"].map(|name| (name, (0..STORED_COLUMNS).collect())).into();
        Grammar { random: Random(seed, 0), has_own_functions, tables }
    }

    /// A query, and whether the order of its rows is fixed.
    pub fn query(&mut self) -> (String, bool) {
        let depth = self.random.pick(&[1, 2, 2, 3]);
        let mut with = String::new();
        if self.random.percent(20) {
            let shape = self.shape();
            with = format!("WITH w AS ({}) ", self.rows(&shape, &[], depth - 1));
            self.tables.extend([("w", shape.clone()), ("w", shape)]);
        }
        let shape = self.shape();
        let is_ordered = self.random.percent(50);
        let rows = self.unordered(&shape, &[], depth);
        let order = if is_ordered { self.order(shape.len(), 30) } else { String::new() };
        (format!("{with}{rows}{order}"), is_ordered)
    }

    /// `SELECT ... FROM ...`, and a condition that may follow it after WHERE.
    pub fn rows_and_condition(&mut self) -> (String, String) {
        let depth = self.random.pick(&[1, 2, 2]);
        let (from, own) = self.from(&[], depth - 1);
        let scope = Scope { own, ..Scope::default() };
        let items = scope.own.iter().zip(0..).map(|(column, place)| format!("{} AS c{place}", column.text)).join(", ");
        (format!("SELECT {items} FROM {from}"), self.condition(&scope, depth))
    }

    /// A condition on one table, of the kind that statistics are used for.
    pub fn pruning_condition(&mut self, depth: usize) -> String {
        if depth > 0 {
            let (left, right) =
                (self.pruning_condition(depth - 1), self.pruning_condition(self.random.1 as usize % depth));
            return format!(
                "{}({left} {} {right})",
                self.random.pick(&["", "", "NOT "]),
                self.random.pick(&["AND", "OR"])
            );
        }
        let (name, kind) = self.random.pick(&COLUMNS[..STORED_COLUMNS]);
        if self.random.percent(25) {
            let own = COLUMNS[..STORED_COLUMNS].iter().map(|&(name, kind)| Column { text: name.into(), kind });
            return self.condition(&Scope { own: own.collect(), outer: Vec::new(), is_plain: true }, 1);
        }
        let mut template = self.conversion(kind).to_owned();
        if self.random.percent(15) && !matches!(kind, Date | Timestamp) {
            template = format!("TRY_CAST({template} AS {})", self.random.pick(&["VARCHAR", "DOUBLE", "BIGINT"]));
        }
        let [one, other] = [(); 2].map(|()| template.replace('#', &format!("({})", self.constant(kind))));
        let (value, not) = (template.replace('#', name), self.random.pick(&["", "NOT "]));
        match self.random.below(10) {
            0 => format!("{value} {not}BETWEEN {one} AND {other}"),
            1 => format!("{value} {not}IN ({one}, {other})"),
            2 => format!("{value} IS {not}NULL"),
            3 => format!("{value} IS {not}DISTINCT FROM {one}"),
            _ => format!("{value} {} {one}", self.random.pick(&COMPARISONS)),
        }
    }

    /// An expression of `#`, which may or may not keep the order of its values.
    fn conversion(&mut self, kind: Type) -> &'static str {
        let particular: &[_] = match kind {
            Integer => &["-#", "# * -2", "# % 3", "#::BOOLEAN", "#::TINYINT", "#::DOUBLE", "abs(#)", "# // 2"],
            Double => &["-#", "TRY_CAST(# AS INT)", "#::FLOAT", "floor(#)", "round(#)", "#::BOOLEAN"],
            Decimal => &["-#", "#::INT", "#::FLOAT", "#::DECIMAL(4, 1)", "floor(#)", "round(#)"],
            Text => &["TRY_CAST(# AS INT)", "lower(#)", "# || 'a'", "(# LIKE 'a%')", "(# ILIKE 'b%')", "length(#)"],
            Timestamp => &["#::TIME", "#::DATE", "#::TIMESTAMP(0)", "hour(#)", "year(#)", "date_trunc('day', #)"],
            Date => &["#::TIMESTAMP", "# + 1", "month(#)", "year(#)", "date_trunc('month', #)"],
            _ => &["(NOT #)", "#::INT"],
        };
        self.random.pick(&[particular, &["#", "#", "#::VARCHAR"]].concat())
    }

    fn shape(&mut self) -> Shape {
        let count = 1 + self.random.below(3);
        let choices = [0, 0, 0, 0, 1, 1, 1, 1, 8, 2, 2, 3, 4, 5, 6, 7, 9, 9, 10];
        (0..count).map(|_| self.random.pick(&choices)).unique().collect()
    }

    fn order(&mut self, columns: usize, limit_percent: usize) -> String {
        let first = self.random.below(columns);
        let keys =
            (0..columns).map(|place| format!("{}{}", (first + place) % columns + 1, self.direction())).join(", ");
        let limit = self.random.pick(&[" LIMIT 1", " LIMIT 3", " LIMIT 2 OFFSET 1", " OFFSET 2"]);
        format!(" ORDER BY {keys}{}", if self.random.percent(limit_percent) { limit } else { "" })
    }

    fn direction(&mut self) -> &'static str {
        self.random.pick(&["", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"])
    }

    fn rows(&mut self, shape: &Shape, outer: &[Column], depth: usize) -> String {
        let rows = self.unordered(shape, outer, depth);
        if self.random.percent(12) { rows + &self.order(shape.len(), 80) } else { rows }
    }

    fn unordered(&mut self, shape: &Shape, outer: &[Column], depth: usize) -> String {
        if depth > 0 && self.random.percent(10) {
            let operators = ["UNION ALL", "UNION ALL", "UNION", "INTERSECT", "EXCEPT", "INTERSECT ALL", "EXCEPT ALL"];
            let [left, right] = [(); 2].map(|()| self.rows(shape, outer, depth - 1));
            return format!("({left}) {} ({right})", self.random.pick(&operators));
        }
        if depth > 0 && self.random.percent(8) {
            // The same expressions, applied to their own results.
            let own = shape.iter().map(|&column| Column { text: COLUMNS[column].0.into(), kind: COLUMNS[column].1 });
            let items = self.items(shape, &Scope { own: own.collect(), outer: Vec::new(), is_plain: true }, 1);
            return format!("SELECT {items} FROM (SELECT {items} FROM ({}))", self.rows(shape, outer, depth - 1));
        }
        let (from, own) = self.from(outer, depth);
        // An outer name that is also an alias here means one thing to DuckDB and another to PostgreSQL, and is refused.
        let is_alias = |name: &str| shape.iter().any(|&column| COLUMNS[column].0 == name);
        let is_input = |name: &str| own.iter().any(|column| column.text.rsplit('.').next() == Some(name));
        let mut outer = unambiguous(outer, &own);
        outer.retain(|column| is_input(&column.text) || !is_alias(&column.text));
        let mut scope = Scope { own, outer: outer.clone(), is_plain: false };
        let mut conditions = Vec::new();
        if !outer.is_empty() && self.random.percent(70) {
            conditions.push(self.link(&scope.own, &outer));
        }
        if self.random.percent(45) {
            conditions.push(self.condition(&scope, depth));
        }
        let mut clauses =
            if conditions.is_empty() { String::new() } else { format!(" WHERE {}", conditions.join(" AND ")) };
        if self.random.percent(80) {
            scope.outer.clear();
        }
        if self.random.percent(if outer.is_empty() { 25 } else { 40 }) {
            clauses += &self.group(&mut scope, shape, depth);
        } else if self.random.percent(12) {
            let window = self.window(&scope.plain());
            scope.own.extend([window.clone(), window]);
        }
        let distinct = if self.random.percent(10) { "DISTINCT " } else { "" };
        format!("SELECT {distinct}{} FROM {from}{clauses}", self.items(shape, &scope, depth))
    }

    fn items(&mut self, shape: &Shape, scope: &Scope, depth: usize) -> String {
        let named = shape.iter().map(|&column| COLUMNS[column]);
        named.map(|(name, kind)| format!("{} AS {name}", self.value(kind, scope, depth))).join(", ")
    }

    /// Returns GROUP BY and HAVING, and leaves in `scope` what may be used after them.
    fn group(&mut self, scope: &mut Scope, shape: &Shape, depth: usize) -> String {
        let keys = (0..self.random.pick(&[0, 0, 1, 1, 2])).map(|_| self.random.pick(&scope.own)).collect_vec();
        let keys = keys.into_iter().unique_by(|key| key.text.rsplit('.').next().map(str::to_owned)).collect_vec();
        let list = keys.iter().map(|key| &key.text).join(", ");
        let kinds = shape.iter().map(|&column| COLUMNS[column].1).chain([Integer]).collect_vec();
        let totals = kinds.into_iter().map(|kind| self.aggregate(kind, scope, true)).collect_vec();
        let count = totals.last().unwrap().text.clone();
        *scope = Scope { own: [keys, totals].concat(), ..scope.clone() };
        let mut clauses = match self.random.percent(15) {
            _ if list.is_empty() => String::new(),
            true => format!(" GROUP BY ROLLUP ({list})"),
            false => format!(" GROUP BY {list}"),
        };
        if self.random.percent(35) {
            clauses += &format!(" HAVING {count} {} ", self.random.pick(&COMPARISONS));
            clauses += &self.value(Integer, &scope.without_outer(), depth);
        }
        clauses
    }

    fn aggregate(&mut self, kind: Type, scope: &Scope, may_be_distinct: bool) -> Column {
        let scope = &scope.plain().without_outer();
        let filter =
            if self.random.percent(10) { format!(" FILTER (WHERE {})", self.condition(scope, 0)) } else { "".into() };
        let function = match kind {
            Integer => self.random.pick(&["count", "count", "sum", "min", "max"]),
            Double => self.random.pick(&["sum", "min", "max"]),
            _ => self.random.pick(&["min", "max"]),
        };
        let distinct = if may_be_distinct && self.random.percent(12) { "DISTINCT " } else { "" };
        if function == "count" && self.random.percent(60) {
            return Column { text: format!("count(*){filter}"), kind: Integer };
        }
        let text = format!("{function}({distinct}{}){filter}", self.value(kind, scope, 1));
        Column { text, kind }
    }

    fn window(&mut self, scope: &Scope) -> Column {
        let partition = if self.random.percent(70) {
            format!("PARTITION BY {}", self.random.pick(&scope.own).text)
        } else {
            "".into()
        };
        // DataFusion refuses to order a window by a struct or a list.
        let keys = scope.own.iter().filter(|it| !matches!(it.kind, Struct | List)).map(|it| &it.text).collect_vec();
        if keys.len() < scope.own.len() {
            return Column { text: format!("count(*) OVER ({partition})"), kind: Integer };
        }
        let order = format!(" ORDER BY {}{}", self.random.pick(&keys), self.direction());
        let call = match self.random.below(4) {
            0 => format!("{}() OVER ({partition}{order})", self.random.pick(&["rank", "dense_rank"])),
            1 => format!("{} OVER ({partition})", self.aggregate(Integer, scope, true).text),
            2 => format!("{} OVER ({partition}{order})", self.aggregate(Integer, scope, false).text),
            _ => format!("row_number() OVER ({partition} ORDER BY {})", keys.iter().join(", ")),
        };
        Column { text: call, kind: Integer }
    }

    fn from(&mut self, outer: &[Column], depth: usize) -> (String, Vec<Column>) {
        let mut aliases = vec!["t", "u", "a", "w"];
        let is_join = self.random.percent(25);
        let (mut from, mut columns) = self.table(&mut aliases, !is_join, outer, depth);
        for _ in 0..if is_join { self.random.pick(&[1, 1, 1, 2]) } else { 0 } {
            if depth > 0 && self.random.percent(20) {
                let (shape, alias) = (self.shape(), aliases.remove(0));
                let (rows, join) = (self.rows(&shape, &columns, depth - 1), self.random.pick(&["JOIN", "LEFT JOIN"]));
                from += &format!(" {join} LATERAL ({rows}) {alias} ON true");
                columns.extend(columns_of(&shape, &format!("{alias}.")));
                continue;
            }
            let (table, added) = self.table(&mut aliases, false, outer, depth);
            let mut condition = self.link(&columns, &added);
            columns.extend(added);
            let join = self.random.pick(&["JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]);
            if self.random.percent(30) {
                let outer = unambiguous(outer, &columns);
                let scope = Scope { own: columns.clone(), outer, is_plain: join != "JOIN" };
                condition += &format!(" {} {}", self.random.pick(&["AND", "AND", "OR"]), self.condition(&scope, depth));
            }
            from += &format!(" {join} {table} ON {condition}");
        }
        (from, columns)
    }

    fn table(
        &mut self,
        aliases: &mut Vec<&str>,
        is_alone: bool,
        outer: &[Column],
        depth: usize,
    ) -> (String, Vec<Column>) {
        let alias = aliases.remove(self.random.below(aliases.len()));
        let prefix = if is_alone && self.random.percent(30) { String::new() } else { format!("{alias}.") };
        if depth == 0 || self.random.percent(60) {
            let (name, shape) = self.random.pick(&self.tables);
            return (format!("{name} {alias}"), columns_of(&shape, &prefix));
        }
        let shape = self.shape();
        let outer = if self.random.percent(30) { outer } else { &[] };
        let mut rows = self.rows(&shape, outer, depth - 1);
        let mut columns = columns_of(&shape, &prefix);
        if shape.contains(&10) && !shape.contains(&8) && self.random.percent(50) {
            rows = format!("SELECT *, unnest(l) AS y FROM ({rows})");
            columns.extend(columns_of(&vec![8], &prefix));
        }
        (format!("({rows}) {}", prefix.trim_end_matches('.')), columns)
    }

    /// A comparison between two sets of columns, most often an equality.
    fn link(&mut self, left: &[Column], right: &[Column]) -> String {
        let pairs = left.iter().cartesian_product(right).filter(|(one, other)| one.kind == other.kind).collect_vec();
        if pairs.is_empty() {
            return "true".into();
        }
        let (one, other) = self.random.pick(&pairs);
        let operator = match self.random.below(10) {
            0 => "IS NOT DISTINCT FROM",
            1 | 2 if !matches!(one.kind, Struct | List) => self.random.pick(&COMPARISONS),
            _ => "=",
        };
        let step = if one.kind == Integer { self.random.pick(&["", "", "", " + 1", " % 2"]) } else { "" };
        format!("({}{step} {operator} {})", one.text, other.text)
    }

    fn subquery(&mut self, kind: Type, scope: &Scope, depth: usize) -> String {
        let shape = vec![self.random.pick(&COLUMNS.iter().positions(|column| column.1 == kind).collect_vec())];
        // An aggregate or a window of the outer query cannot be written inside a subquery.
        let outer = scope.own.iter().filter(|column| !column.text.contains('(')).cloned().collect_vec();
        let both = [&outer[..], &scope.outer].concat();
        let outer = self.random.pick(&[&outer[..], &outer, &outer, &outer, &both, &[], &[]]);
        let rows = self.rows(&shape, outer, depth - 1);
        // The parser does not always take a subquery that starts with a bracket.
        if rows.starts_with('(') { format!("SELECT * FROM ({rows}) a") } else { rows }
    }

    fn scalar_subquery(&mut self, kind: Type, scope: &Scope, depth: usize) -> String {
        let outer = scope.own.iter().filter(|column| !column.text.contains('(')).cloned().collect_vec();
        if self.random.percent(40) {
            let rows = self.subquery(kind, scope, depth);
            return match rows.contains(" ORDER BY 1") || self.random.percent(15) {
                true => format!("(SELECT * FROM ({rows}) ORDER BY 1 LIMIT 1)"),
                false => format!("({rows} ORDER BY 1{} LIMIT 1)", self.direction()),
            };
        }
        let (from, own) = self.from(&outer, depth - 1);
        let outer = unambiguous(&outer, &own);
        let link = self.link(&own, &outer);
        let mut inner = Scope { own, outer, is_plain: false };
        let condition =
            if self.random.percent(30) { format!(" AND {}", self.condition(&inner, depth - 1)) } else { "".into() };
        if self.random.percent(10) {
            return format!("(SELECT {} FROM {from} WHERE {link}{condition})", self.value(kind, &inner, 0));
        }
        inner.own = vec![self.aggregate(kind, &inner, true), self.aggregate(Integer, &inner, true)];
        let having = if self.random.percent(35) {
            format!(" HAVING {}", self.link(&inner.own[1..], &[constant_one()]))
        } else {
            "".into()
        };
        let total = inner.own[0].text.clone();
        let value = if self.random.percent(30) { format!("coalesce({total}, {})", self.constant(kind)) } else { total };
        format!("(SELECT {value} FROM {from} WHERE {link}{condition}{having})")
    }

    fn any_type(&mut self, scope: &Scope) -> Type {
        if scope.own.is_empty() || self.random.percent(40) { Integer } else { self.random.pick(&scope.own).kind }
    }

    fn condition(&mut self, scope: &Scope, depth: usize) -> String {
        let (kind, not, less) = (self.any_type(scope), self.random.pick(&["", "NOT "]), depth.saturating_sub(1));
        let value = self.value(kind, scope, less);
        let is_nested = matches!(kind, Struct | List);
        let operator = self.random.pick(&COMPARISONS[..if is_nested { 3 } else { 7 }]);
        let has_subqueries = depth > 0 && !scope.is_plain;
        let condition = match self.random.below(20) {
            0..=1 if has_subqueries => format!("{not}EXISTS ({})", self.subquery(kind, scope, depth)),
            2..=3 if has_subqueries => format!("{value} {not}IN ({})", self.subquery(kind, scope, depth)),
            4..=5 if has_subqueries => {
                let quantifier = self.random.pick(&["ANY", "ALL"]);
                format!("{value} {operator} {quantifier} ({})", self.subquery(kind, scope, depth))
            }
            6 if has_subqueries => format!("{value} {operator} {}", self.scalar_subquery(kind, scope, depth)),
            7..=9 if depth > 0 => {
                let (left, right) = (self.condition(scope, depth), self.condition(scope, less));
                format!("{not}({left} {} {right})", self.random.pick(&["AND", "OR"]))
            }
            10 if depth > 0 => {
                format!("{} IS {not}{}", self.condition(scope, depth), self.random.pick(&["TRUE", "FALSE", "NULL"]))
            }
            11 => format!("{value} IS {not}NULL"),
            12 => format!("{value} IS {not}DISTINCT FROM {}", self.value(kind, scope, less)),
            13..=14 if !is_nested => {
                let items = (0..self.random.pick(&[1, 2, 4, 5])).map(|_| match self.random.percent(80) {
                    true => self.constant(kind),
                    false => self.value(kind, scope, 0),
                });
                format!("{value} {not}IN ({})", items.collect_vec().join(", "))
            }
            15 if !is_nested => {
                format!("{value} {not}BETWEEN {} AND {}", self.constant(kind), self.value(kind, scope, 0))
            }
            16 => {
                let pattern =
                    self.random.pick(&["LIKE 'a%'", "LIKE '%'", "NOT LIKE '_'", "ILIKE 'b'", "~ '^(a|b)$'", "!~ '.*'"]);
                format!("{} {pattern}", self.value(Text, scope, less))
            }
            17 => format!("{} {operator} {}", self.value(Double, scope, less), self.value(Integer, scope, less)),
            18 => format!("{value} {operator} {}", self.value(kind, scope, less)),
            _ => format!("{value} {operator} {}", self.constant(kind)),
        };
        format!("({condition})")
    }

    fn constant(&mut self, kind: Type) -> String {
        match kind {
            Struct => format!("{{'a': {}, 'b': {}}}", self.constant(Integer), self.constant(Text)),
            List => format!("[{}, {}]", self.constant(Integer), self.constant(Integer)),
            _ if self.random.percent(5) => format!("CAST(NULL AS {})", kind.name()),
            Integer | Boolean => self.random.pick(kind.values()).into(),
            Text => format!("'{}'", self.random.pick(kind.values())),
            _ => format!("CAST('{}' AS {})", self.random.pick(kind.values()), kind.name()),
        }
    }

    fn value(&mut self, kind: Type, scope: &Scope, depth: usize) -> String {
        let columns = if self.random.percent(20) && !scope.outer.is_empty() { &scope.outer } else { &scope.own };
        let columns = columns.iter().filter(|column| column.kind == kind).collect_vec();
        if depth == 0 || !columns.is_empty() && self.random.percent(50) {
            return match kind {
                _ if !columns.is_empty() && self.random.percent(90) => self.random.pick(&columns).text.clone(),
                Struct => format!("{{'a': {}, 'b': {}}}", self.value(Integer, scope, 0), self.value(Text, scope, 0)),
                List => format!("[{}, {}]", self.value(Integer, scope, 0), self.value(Integer, scope, 0)),
                _ => self.constant(kind),
            };
        }
        if !scope.is_plain && self.random.percent(20) {
            return self.scalar_subquery(kind, scope, depth);
        }
        // Each `<letter>` stands for a value: `v` of the same type, `c` a condition, and the rest as in `COLUMNS`.
        let general = ["CASE WHEN <c> THEN <v> END", "CASE WHEN <c> THEN <v> ELSE <v> END", "coalesce(<v>, <v>)"];
        let particular: &[_] = match kind {
            Integer => &[
                "(<v> + 1)",
                "(<v> + <v>)",
                "(<v> - <v>)",
                "(<v> * 0)",
                "(<v> % 2)",
                "(- <v>)",
                "nullif(<v>, <v>)",
                "greatest(<v>, <v>)",
                "CAST(<v> AS INT)",
                "CAST(<b> AS BIGINT)",
                "CASE <v> WHEN 1 THEN <v> WHEN <v> THEN 2 END",
                "(<r>)['a']",
                "(<r>)['a']",
                "(<l>)[1]",
            ],
            Text => &["(<v> || <v>)", "upper(<v>)", "concat(<v>, 'a', <v>)", "CAST(<k> AS VARCHAR)", "(<r>)['b']"],
            Double => &["(<v> + <v>)", "(<v> * 2)", "CAST(<k> AS DOUBLE)", "CAST(<p> AS DOUBLE)", "nullif(<v>, <v>)"],
            Decimal => &["least(<v>, <v>)", "nullif(<v>, <v>)"],
            Boolean => &["<c>", "<c>", "<c>", "<c>", "(NOT <v>)", "array_has(<l>, <k>)"],
            Timestamp => &["CAST(<d> AS TIMESTAMP)", "(<v> + INTERVAL '1 hour')", "date_trunc('day', <v>)"],
            Date => &["CAST(<ts> AS DATE)", "(<v> + INTERVAL '1 day')"],
            Struct => &["{'a': <k>, 'b': <s>}"],
            List => &["[<k>]", "[<k>, <k>]", "array_append(<v>, <k>)"],
        };
        let own: &[_] = match kind {
            Integer if self.has_own_functions => {
                &["TRY_CAST(<f> AS INT)", "TRY_CAST(<s> AS INT)", "CAST(<p> AS INT)", "year(<ts>)"]
            }
            Text if self.has_own_functions => &["CAST(<ts> AS VARCHAR)", "CAST(<f> AS VARCHAR)"],
            Double if self.has_own_functions => &["(- <v>)", "(<v> * 0)", "(<v> / <v>)", "(<p> / 2)", "floor(<v>)"],
            Decimal if self.has_own_functions => &["(<v> + <k>)", "round(<v>, 1)", "(<v> * 0.5)"],
            _ => &[],
        };
        let template = self.random.pick(&[&general, particular, own].concat());
        let fill = |(index, part): (usize, &str)| match part {
            _ if index % 2 == 0 => part.to_owned(),
            "c" => self.condition(scope, depth - 1),
            "v" => self.value(kind, scope, depth - 1),
            name => self.value(COLUMNS.iter().find(|column| column.0 == name).unwrap().1, scope, depth - 1),
        };
        template.split(['<', '>']).enumerate().map(fill).collect()
    }
}

/// A bare name that two of a SELECT's `own` tables have is an error there, so the last of those takes its place.
fn unambiguous(outer: &[Column], own: &[Column]) -> Vec<Column> {
    let stand_in = |column: &Column| {
        let ending = format!(".{}", column.text);
        own.iter().filter(|it| it.text.ends_with(&ending)).skip(1).last().unwrap_or(column).clone()
    };
    outer.iter().map(stand_in).collect()
}

fn constant_one() -> Column {
    Column { text: "1".into(), kind: Integer }
}

fn columns_of(shape: &Shape, prefix: &str) -> Vec<Column> {
    shape
        .iter()
        .map(|&column| Column { text: format!("{prefix}{}", COLUMNS[column].0), kind: COLUMNS[column].1 })
        .collect()
}
