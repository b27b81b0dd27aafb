//! The features that a table's protocol may ask of its writers.

use delta_kernel::table_configuration::TableConfiguration;
use serde_json::{from_value, json};

use super::{Header, Protocol};

pub const WITHOUT_ZONE: &str = "timestampNtz";

/// The features that came with writer versions 2 to 6, before tables listed them by name.
const LEGACY_FEATURES: [(u32, &str); 7] = [
    (2, "appendOnly"),
    (2, "invariants"),
    (3, "checkConstraints"),
    (4, "changeDataFeed"),
    (4, "generatedColumns"),
    (5, "columnMapping"),
    (6, "identityColumns"),
];
/// Later features that ask nothing of a commit that only adds and removes whole files.
const HARMLESS_FEATURES: [&str; 8] = [
    // It concerns only the cleaning of the log, and checkpoints of old versions.
    "checkpointProtection",
    "deletionVectors",
    "domainMetadata",
    WITHOUT_ZONE,
    "typeWidening",
    "v2Checkpoint",
    "vacuumProtocolCheck",
    "variantType",
];

impl Header {
    /// Makes the checks that a reader will make. A version that failed them would close the table to all.
    pub fn check_readable(&self) -> Result<(), String> {
        let check = || {
            let (metadata, protocol) = (from_value(self.metadata.clone())?, from_value(json!(self.protocol))?);
            TableConfiguration::try_new(metadata, protocol, "memory:///".parse()?, 0)
        };
        check().map(drop).map_err(|error| format!("it could not be read after this write: {error}"))
    }

    /// Names a feature that may ask something of every commit, even of one that changes no row.
    pub fn unknown_feature(&self) -> Option<&str> {
        let is_known =
            |name: &&str| HARMLESS_FEATURES.contains(name) || LEGACY_FEATURES.iter().any(|(_, old)| old == name);
        (self.protocol.writer_features.iter().flatten().map(String::as_str).find(|name| !is_known(name))).or((self
            .protocol
            .min_writer_version
            > 7)
        .then_some("a newer protocol"))
    }
}

impl Protocol {
    /// Adds a feature that readers and writers must both know, and keeps all that the table required before.
    pub fn require(&mut self, feature: &str) {
        let implied = LEGACY_FEATURES.iter().filter(|(since, _)| *since <= self.min_writer_version);
        let writers = self.writer_features.get_or_insert_with(|| implied.map(|(_, name)| name.to_string()).collect());
        // Readers may list only what writers do, even if the old reader version stood for more.
        let maps_columns = writers.iter().find(|name| *name == "columnMapping").cloned();
        let readers = self.reader_features.get_or_insert_with(|| maps_columns.into_iter().collect());
        for features in [writers, readers] {
            if !features.iter().any(|known| known == feature) {
                features.push(feature.to_owned());
            }
        }
        (self.min_reader_version, self.min_writer_version) = (3, 7);
    }
}
