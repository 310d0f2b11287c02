-- What the module reads from rspamd's configuration.
--
-- luacheck: read globals rspamd_config

-- Searches the worker sections, whose nesting depends on how the configuration spells them.
local function find_spam_field_name(section)
  for key, value in pairs(section) do
    local name = key == 'spam_header' and value or type(value) == 'table' and find_spam_field_name(value)
    if name then
      return name
    end
  end
end

local configuration = {
  -- milter_headers derives this field from the email, so a rescore retains it.
  AUTHENTICATION_FIELD = 'authentication-results',

  spam_field_name = find_spam_field_name(rspamd_config:get_ucl().worker or {}) or 'X-Spam',

  -- These are set once rspamd has loaded every module.
  write_milter_fields = nil,
  check_names = { 'FUZZY_CALLBACK' },
  has_grow_factor = false,
}

function configuration.get_weight(name)
  local definition = rspamd_config:get_symbol(name)
  return definition and definition.score or 0
end

local load_callbacks = {}

-- Runs `callback(event_base, worker)` once the values above are set. rspamd does not order its own callbacks.
function configuration.add_on_load(callback)
  table.insert(load_callbacks, callback)
end

rspamd_config:add_on_load(function(config, event_base, worker)
  configuration.write_milter_fields = config:get_symbol_callback('MILTER_HEADERS')
  for _, section in ipairs({ 'actions', 'metric', 'options' }) do
    if ((config:get_all_opt(section) or {}).grow_factor or 1) ~= 1 then
      configuration.has_grow_factor = true
    end
  end
  local composites = config:get_all_opt('composites') or {}
  for _, counter in ipairs(config:get_symbols_counters()) do
    local name = counter.symbol
    if not composites[name] and not name:find('^MAILREWIND_') and config:get_symbol_callback(name) then
      table.insert(configuration.check_names, name)
    end
  end
  for _, callback in ipairs(load_callbacks) do
    callback(event_base, worker)
  end
end)

return configuration
