"""What must change for a table to have a model's grants. dbt's own comparison ignores case, and users' names do not."""

from collections.abc import Iterable

Grants = dict[str, list[str]]
_RIGHTS = ("insert", "update", "delete")
_SHORTHANDS = dict.fromkeys(("modify", "all", "all privileges"), _RIGHTS)


def changes(held: Iterable[tuple[str, str]], configured: Grants) -> tuple[Grants, Grants]:
    """Takes the rows of `SHOW GRANTS`. Returns the users to whom each right must be granted, and from whom revoked."""
    present = {(right.lower(), user) for user, right in held if right != "OWNER"}
    wanted = {
        (right, str(user))
        for name, users in configured.items()
        for right in _SHORTHANDS.get(name.lower(), [name.lower()])
        for user in users
    }
    return _by_right(wanted - present), _by_right(present - wanted)


def _by_right(pairs: set[tuple[str, str]]) -> Grants:
    return {right: sorted(user for its, user in pairs if its == right) for right, _ in sorted(pairs)}
