"""The dashboard's static files."""

from pathlib import Path

from aiohttp import web

DIRECTORY = Path(__file__).parents[1] / "dashboard"
HEADERS = {"Content-Security-Policy": "default-src 'self'; frame-ancestors 'none'; form-action 'none'"}

routes = web.RouteTableDef()


@routes.get("/")
async def get_page(request: web.Request) -> web.FileResponse:
    return web.FileResponse(DIRECTORY / "index.html", headers=HEADERS)


@routes.get(r"/dashboard/{name:[a-z_]+\.(?:js|css|svg)}")
async def get_asset(request: web.Request) -> web.FileResponse:
    return web.FileResponse(DIRECTORY / request.match_info["name"], headers=HEADERS)
