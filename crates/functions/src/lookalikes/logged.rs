//! The job log holds lookalikes by the order of their fields, as 31fb1c37 wrote them. So it lacks `spares_digits`.

use serde::{Deserialize, Deserializer, Serializer};

use super::{Kind, Lookalike, Origin};

/// Reads a table's own lookalikes, for which that field follows from the others.
pub fn of_table<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Lookalike>, D::Error> {
    let mut all = Vec::<Lookalike>::deserialize(from)?;
    all.iter_mut().for_each(|it| it.spares_digits |= it.origin == Origin::Added && it.kind == Kind::Unseen);
    Ok(all)
}

pub(super) mod only_in_json {
    use super::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(flag: &bool, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { to.serialize_bool(*flag) } else { to.serialize_unit() }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<bool, D::Error> {
        if from.is_human_readable() { bool::deserialize(from) } else { Ok(false) }
    }
}
