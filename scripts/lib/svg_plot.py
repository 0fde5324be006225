"""Draws line plots as SVG elements, in panels that share the horizontal axis."""

import math
from collections.abc import Callable, Iterator
from html import escape

PLOT_WIDTH, PANEL_HEIGHT, LEFT_MARGIN, TOP_MARGIN, PANEL_GAP = 760, 130, 70, 50, 45
COLORS = ["#0b62a4", "#d95f02", "#1b9e77"]

Points = list[tuple[float, float]]
# The title, the lines by label, and whether the vertical axis is logarithmic.
Panel = tuple[str, dict[str, Points], bool]


def get_panel_top(panel_index: int) -> int:
    return TOP_MARGIN + panel_index * (PANEL_HEIGHT + PANEL_GAP)


def get_plot_bottom(panel_count: int) -> int:
    return get_panel_top(panel_count) - PANEL_GAP


def draw_panel(
    top: int, title: str, lines: dict[str, Points], to_x: Callable[[float], float], is_logarithmic: bool
) -> Iterator[str]:
    highest = max(value for points in lines.values() for _, value in points)
    if is_logarithmic:
        ticks = [10**exponent for exponent in range(math.ceil(math.log10(max(10, highest))) + 1)]
    else:
        step = 10 ** math.floor(math.log10(max(1, highest))) / 2
        ticks = [0, math.ceil(highest / step / 2) * step, math.ceil(highest / step / 2) * step * 2]

    def to_y(value: float) -> float:
        fraction = math.log(max(1, value), ticks[-1]) if is_logarithmic else value / max(1, ticks[-1])
        return top + PANEL_HEIGHT * (1 - fraction)

    yield f'<text x="{LEFT_MARGIN}" y="{top - 8}" font-weight="bold">{escape(title)}</text>'
    for tick in ticks:
        yield f'<path d="M{LEFT_MARGIN} {to_y(tick):.0f}h{PLOT_WIDTH}" stroke="#ddd"/>'
        yield f'<text x="{LEFT_MARGIN - 6}" y="{to_y(tick) + 4:.0f}" text-anchor="end">{tick:,.0f}</text>'
    for index, (label, points) in enumerate(lines.items()):
        coordinates = " ".join(f"{to_x(seconds):.0f},{to_y(value):.0f}" for seconds, value in points)
        yield f'<polyline points="{coordinates}" fill="none" stroke="{COLORS[index]}"/>'
        yield f'<text x="{LEFT_MARGIN + 420 + 110 * index}" y="{top - 8}" fill="{COLORS[index]}">{escape(label)}</text>'


def draw_panels(panels: list[Panel], to_x: Callable[[float], float], x_labels: dict[float, str]) -> Iterator[str]:
    """Yields a document without its closing tag, so that the caller can add elements."""
    bottom = get_plot_bottom(len(panels))
    size = f'width="{LEFT_MARGIN + PLOT_WIDTH + 40}" height="{bottom + 40}"'
    yield f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="12">'
    yield f'<rect {size} fill="white"/>'
    for index, (title, lines, is_logarithmic) in enumerate(panels):
        yield from draw_panel(get_panel_top(index), title, lines, to_x, is_logarithmic)
    for value, label in x_labels.items():
        yield f'<text x="{to_x(value):.0f}" y="{bottom + 18}" text-anchor="middle">{escape(label)}</text>'
