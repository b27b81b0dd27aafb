//! The `key=value` folders that one scan's table has, and which of them the scan's constant filters ask for.
//!
//! It goes by the names in the listing, so it does not matter whether the files have those columns too.

use arrow::datatypes::Field;
use arrow::util::display::array_value_to_string;
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr::utils::{Guarantee, LiteralGuarantee, collect_columns};
use itertools::Itertools;

use crate::listing::Listed;
use crate::table::FILE_NAME;
use crate::types::is_same_name;
use crate::{Table, partitions};

/// The values of some partition columns, as text.
pub(super) type Values = Vec<Option<String>>;

pub(super) struct InputFolders<'a> {
    pub table: &'a Table,
    pub predicate: Option<&'a PhysicalExprRef>,
    /// The table's columns that folders name.
    pub columns: Vec<usize>,
}

impl<'a> InputFolders<'a> {
    pub fn of(table: &'a Table, predicate: Option<&'a PhysicalExprRef>) -> Self {
        let (layout, mut folders) = (&table.layout, InputFolders { table, predicate, columns: Vec::new() });
        let is_named = |&at: &usize| {
            let field = layout.schema.field(at);
            let labels = folders.all().flat_map(Listed::own_labels);
            let mut values = labels.filter(|(name, _)| is_same_name(name, field.name())).map(|(_, value)| value);
            layout.partition_columns.contains(&at) && field.name() != FILE_NAME
                || layout.repeated_columns.contains(&at)
                || values.any(|value| spelled(value, field).is_some())
        };
        folders.columns = (0..layout.schema.fields().len()).filter(is_named).collect();
        folders
    }

    /// Those with a file or a `_SUCCESS`.
    fn all(&self) -> impl Iterator<Item = &'a Listed> + Clone + use<'a> {
        self.table.beside.folders.iter().chain(&self.table.beside.receipts)
    }

    /// Whether they give values to the table's column of this name.
    fn name_column(&self, name: &str) -> bool {
        self.columns.iter().any(|&at| is_same_name(self.field(at).name(), name))
    }

    pub fn have_column(&self, name: &str) -> bool {
        self.all().any(|it| it.label(name).is_some())
    }

    /// Those of the files that the filters leave. A column that their folders lack is NULL.
    pub fn left_of(&self, files: impl IntoIterator<Item = &'a Listed> + Clone) -> Vec<&'a Listed> {
        let values = files.clone().into_iter().map(|it| self.values_of(it, &self.columns));
        let verdicts = self.verdicts(&self.columns, values);
        files.into_iter().zip(verdicts).filter_map(|(file, is_left)| is_left.then_some(file)).collect()
    }

    /// Whether the filters leave a `_SUCCESS`. One in a partition's folder counts only if they pick folders by all of its columns.
    pub fn have_receipt(&self) -> bool {
        let tested = self.predicate.map(collect_columns).unwrap_or_default();
        let is_tested = |(name, _): &(String, _)| tested.iter().any(|it| is_same_name(it.name(), name));
        let counts = |it: &&Listed| it.own_labels().iter().all(is_tested);
        self.left_of(&self.table.beside.receipts).iter().any(counts)
    }

    /// The values that the folders which [count](Self::counting) have for these names.
    pub fn present(&self, names: &[&str]) -> Vec<Values> {
        let is_asked = |&at: &usize| names.iter().any(|name| is_same_name(name, self.field(at).name()));
        let counting = self.counting(&self.columns.iter().copied().filter(is_asked).collect_vec());
        counting.iter().filter_map(|it| names.iter().map(|name| it.label(name).cloned()).collect()).unique().collect()
    }

    /// A folder does not count if the filters want its values of the `asked` columns, but not that folder.
    /// So under `hub = 'a'`, the days of other hubs are not there.
    pub fn counting(&self, asked: &[usize]) -> Vec<&'a Listed> {
        let [is_left, is_wanted] = [&self.columns[..], asked]
            .map(|known| self.verdicts(known, self.all().map(|it| self.values_of(it, known))));
        self.all().enumerate().filter(|&(at, _)| is_left[at] || !is_wanted[at]).map(|(_, it)| it).collect()
    }

    /// Whether the scan reads only listed values of each of the folders' own columns, and of these others that they name.
    pub fn are_all_listed(&self, others: &[String]) -> bool {
        let mut lists = self.predicate.map(LiteralGuarantee::analyze).unwrap_or_default();
        lists.retain(|it| it.guarantee == Guarantee::In && self.name_column(it.column.name()));
        let own = self.all().flat_map(Listed::own_labels).map(|(name, _)| name);
        let mut names = own.chain(others.iter().filter(|it| self.name_column(it)));
        names.all(|name| lists.iter().any(|it| is_same_name(it.column.name(), name)))
    }

    pub fn field(&self, column: usize) -> &'a Field {
        self.table.schema.field(column)
    }

    pub fn values_of(&self, file: &Listed, columns: &[usize]) -> Values {
        let value = |field: &Field| file.label(field.name()).filter(|it| spelled(it, field).is_some())?.clone();
        columns.iter().map(|&at| value(self.field(at))).collect()
    }

    /// Whether the filters may hold in each partition, going only by the `known` columns.
    fn verdicts(&self, known: &[usize], partitions: impl Iterator<Item = Values>) -> Vec<bool> {
        let all = partitions.collect_vec();
        let verdicts = self.predicate.and_then(|it| partitions::may_match_values(&self.table.schema, known, &all, it));
        verdicts.unwrap_or_else(|| vec![true; all.len()])
    }
}

/// As in `day=2027-01-04/hub=7`, with one spelling of each value. One that its column could not hold is left as it is.
pub(super) fn partition_name(fields: &[&Field], values: &[Option<String>]) -> String {
    let name = |(field, value): (&&Field, &Option<String>)| {
        format!("{}={}", field.name(), spelled(value, field).or_else(|| value.clone()).unwrap_or_default())
    };
    fields.iter().zip(values).map(name).join("/")
}

pub(super) fn spelled(value: &Option<String>, field: &Field) -> Option<String> {
    array_value_to_string(&partitions::parse([value], field.data_type()).ok()?, 0).ok()
}
