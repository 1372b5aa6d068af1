"""The import-linter's contracts compare sibling packages. This compares single modules across all of them."""

import graphlib

import grimp


def test_no_module_imports_itself_through_others():
    """Deferred imports and those under `TYPE_CHECKING` count too."""
    graph = grimp.build_graph("chainfill", cache_dir=None)
    imports = {module: graph.find_modules_directly_imported_by(module) for module in graph.modules}
    ordered_modules = list(graphlib.TopologicalSorter(imports).static_order())  # Raises `CycleError`.
    assert ordered_modules.index("chainfill.model.logs") < ordered_modules.index("chainfill.storage")
